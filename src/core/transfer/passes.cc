#include "core/transfer/passes.h"

namespace pageferry {

Passes::Passes(BlockTable& table, const Sender& sender, int64_t fixed_passes, Duration max_blackout)
    : table_(table), sender_(sender), switchover_(fixed_passes, max_blackout) {}

void Passes::begin(Instant now) {
  PF_CHECK(!under_way());
  began_ = {now,
            sender_.examined_bytes(),
            sender_.sent_bytes(),
            table_.rewritten_bytes(),
            table_.hot_bytes(),
            sender_.link_time()};
  table_.begin_pass(!takes_all_ && switchover_.sets_rewritten_aside(), leaves_out_hot());
}

bool Passes::end_if_done(Instant now) {
  if (!began_ || !table_.pass_is_done()) return false;
  Mark began = *std::exchange(began_, {});
  Switchover::Pass pass{.length = now - began.time,
                        .examined_bytes = sender_.examined_bytes() - began.examined_bytes,
                        .sent_bytes = sender_.sent_bytes() - began.sent_bytes,
                        .rewritten_bytes = table_.rewritten_bytes() - began.rewritten_bytes};
  pass.link_idle = pass.length - (sender_.link_time() - began.link_time);
  // The pause would have to send the hot blocks too, and a pass stands for what that would cost.
  uint64_t hot_bytes = table_.hot_bytes() - began.hot_bytes;
  uint64_t left_out = table_.leaves_out_rewritten() ? pass.rewritten_bytes : 0;
  dirty_rate_.handle_pass(pass.length, pass.sent_bytes + hot_bytes + left_out);
  backlog_ = {.bytes = pass.examined_bytes + hot_bytes + left_out,
              .time = pass.length + sender_.link_rate().time_for(hot_bytes + left_out),
              .was_cleared = left_out == 0};
  pass.length += sender_.link_rate().time_for(hot_bytes);
  pass.sent_bytes += hot_bytes;
  pass.examined_bytes += hot_bytes;
  switchover_.handle_pass(pass);
  return true;
}

}  // namespace pageferry

// What a Migration tells of itself: its status, and the edges of its blackout.

#include "agent/migration/migration.h"

namespace pageferry {
namespace {

// A mark that is earlier than `least` counts as empty.
Instant keep_earliest(Instant& mark, Instant time, Instant least) {
  std::atomic_ref kept(mark);
  if (Instant earlier = kept; earlier >= least && is_plausible(earlier) && earlier <= time)
    return earlier;
  if (time != kNever) kept = time;
  return time;
}

}  // namespace

v1::Migration Migration::status() {
  v1::Migration status = as_shown(write_status(false));
  // A host that has lost its disk may begin anew what an attempt with a stalled VMM had prepared.
  if (status.phase() == v1::PHASE_PREPARE && host_.history->was_shown_in_precopy(status.id()))
    status.set_phase(v1::PHASE_PRECOPY);
  host_.history->note_shown(status);
  return status;
}

// A destination's lanes have faults to ask for until the end.
Edges Migration::find_edges(Stage told) {
  bool is_source = first_record_.role == Role::kSource;
  if (!is_source && !has_ended(told)) return {};
  Summary summary = driver().summary();
  if (!is_source) add_edges(summary);
  return Edges::of(summary);
}

// The ledger keeps them, since the migration may end before the next agent has heard the peer.
void Migration::add_edges(Summary& summary) {
  Marks& marks = file_->ledger().marks();
  Instant heard = observer_.notes().peers_edge();
  // That the destination owns the VM does not tell a source that it runs there.
  Instant resumed = first_record_.role == Role::kDestination ? summary.resumed : heard;
  if (first_record_.role == Role::kDestination) {
    // The ending tells the source of the figure, which later notes must not change.
    is_stop_settled_.with([&](bool& is_settled) {
      summary.stop_heard =
          keep_earliest(marks.stop_heard, is_settled ? kNever : heard, Instant(1ns));
      is_settled |= has_ended(summary.record.stage);
    });
  } else if (Duration told = observer_.notes().peers_blackout();
             told > 0s && summary.handed_over != kNever && !stays_at_source(summary.record.stage)) {
    summary.ran_again = std::max(summary.blackout_began() + told, summary.handed_over);
    return std::atomic_ref(marks.resume_seen).store(summary.ran_again);
  }
  // What is from before this handover is of an attempt that has been left.
  if (first_record_.role == Role::kSource && stays_at_source(summary.record.stage)) {
    Instant answered = may_have_run_unheard_ ? kNever : resumed_here_->load();
    summary.ran_again = keep_earliest(marks.resume_seen, answered, summary.record.paused);
    summary.missed_resume = may_have_run_unheard_ && summary.ran_again == kNever;
  } else if (summary.handed_over != kNever) {
    summary.ran_again = keep_earliest(marks.resume_seen, std::max(resumed, summary.handed_over),
                                      summary.handed_over);
  }
}

v1::Migration Migration::write_status(bool ended) {
  ScopedLock lock(status_mutex_);
  Summary summary = driver().summary();
  summary.cleaned_up |= ended;
  if (ended && summary.waiting_for == kTheDisk) summary.waiting_for.clear();  // This is the record.
  add_edges(summary);
  if (awaits_libvirt_since_.load() < now() - host_.settings().notable_wait())
    summary.waiting_for = "libvirt here to finish its job for the domain";
  bool is_held_up = file_->puncher().busy_since() < now() - host_.settings().notable_wait();
  if (is_held_up && !summary.cleaned_up)
    summary.waiting_for = "the VMM here to let go of the lock on its memory's file";
  v1::Migration status = status_writer_.write(summary, now());
  if (first_record_.role != Role::kSource) {
    // An attempt inherits the last one's figures from its record, which a bad disk has lost.
    host_.history->raise_to_shown(status);
    return status;
  }
  bool was_never_paused =
      status.outcome() == v1::OUTCOME_CANCELLED && summary.record.paused == kNever;
  status.set_shut_down(was_never_paused
                           ? file_->ledger().is_shut_down()
                           : has_ended(status) && summary.resumption == Resumption::kShutDown);
  write_postcopy_order(summary, status);
  return status;
}

void Migration::write_postcopy_order(const Summary& summary, v1::Migration& status) {
  if (const auto& most = domain_cap_.most(); most && first_record_.is_managed()) {
    status.mutable_postcopy_cap()->set_max_postcopy_s(to_seconds(*most));
    status.set_cap_overrun(status.postcopy_s() > to_seconds(*most));
  }
  if (summary.record.stage >= Stage::kPausing) return;
  v1::Migration::PostcopyOrder order = postcopy_order_;
  bool is_due = order == v1::Migration::POSTCOPY_ORDER_PERMITTED && summary.is_held_back &&
                domain_cap_.allows(summary.record.postcopy_forecast);
  status.set_postcopy_order(is_due ? v1::Migration::POSTCOPY_ORDER_DUE : order);
}

}  // namespace pageferry

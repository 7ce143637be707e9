#include "agent/migration/fillers.h"

#include <algorithm>
#include <utility>

#include "base/limits.h"

namespace pageferry {
namespace {

// Any sooner, and a lane would wake only to find its bytes still being read.
constexpr Duration kLeastWait = 500us;
// Each wait is twice the one before. After these, the kernel's timers and heartbeats will do.
constexpr int kMostProbes = 6;

// About this many lanes carry a fault together.
constexpr uint64_t kLanesAtWork = 3;
constexpr uint64_t kMostWarmUpBytes = 2 * kChunkBytes;
constexpr int kMostWarmUpLooks = 32;
constexpr double kWarmUpShare = 0.25;

}  // namespace

void TailProbe::handle_sent(Instant now) {
  looks_ = 0;
  next_ = now + std::max(wait_, kLeastWait);
}

bool TailProbe::poll(const TcpState& tcp, Instant now) {
  wait_ = std::max(tcp.shortest_round_trip * 3 / 2, kLeastWait);
  bool goes_on = (tcp.has_unacknowledged || tcp.has_unsent) && ++looks_ < kMostProbes;
  next_ = goes_on ? now + wait_ * (1 << (looks_ - 1)) : kNever;
  // Bytes that have yet to be sent will do as well, and a probe could not pass them.
  return tcp.has_unacknowledged && !tcp.has_unsent;
}

uint64_t WarmUp::poll(const TcpState& tcp, Instant now) {
  uint64_t bytes = std::min({tcp.window_bytes, kChunkBytes, kMostWarmUpBytes - sent_});
  bool is_warm = tcp.window_bytes >= rate_.bytes_in(tcp.shortest_round_trip) / kLanesAtWork;
  if (is_warm || bytes == 0 || ++looks_ > kMostWarmUpLooks) {
    next_ = kNever;
    return 0;
  }
  next_ = now + tcp.shortest_round_trip * 5 / 4;
  if (std::exchange(has_turn_, false)) {
    sent_ += bytes;
    return bytes;
  }
  if (sent_ > 0 && tcp.has_unacknowledged) return 0;

  Duration turn = (rate_ * kWarmUpShare).time_for(bytes);
  Instant free = *turns_;
  while (!turns_->compare_exchange_weak(free, std::max(free, now) + turn)) {
  }
  next_ = std::max(free, now);
  has_turn_ = true;
  return 0;
}

}  // namespace pageferry

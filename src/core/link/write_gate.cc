#include "core/link/write_gate.h"

#include <algorithm>

#include "base/planted.h"

namespace pageferry {
namespace {

// For the headers of frames and records, and for heartbeats, none of which pass the gate.
constexpr uint64_t kMarginBytes = 24 * kKiB;
// A shorter sleep costs more than it gains.
constexpr Duration kShortestWait = 10us;

}  // namespace

WriteGate::WriteGate(Rate link, uint64_t bulk_bound)
    : room_(std::max(bulk_bound, kSliceBytes + kMarginBytes) - kMarginBytes),
      bytes_per_second_(link.bytes_per_second) {}

// A slice that leaves is booked before it stops counting as inside, and this looks in the opposite
// order. So a slice may count twice, and never not at all.
Instant WriteGate::enter(Instant now) {
  uint64_t inside = (slices_inside_.fetch_add(1) + 1) * kSliceBytes;
  if (PF_BUG(unwritten_bulk_not_counted)) inside = kSliceBytes;
  if (PF_BUG(late_bulk_is_written_at_once)) return now;
  Instant due = inside > room_ ? now + rate().time_for(kSliceBytes)
                               : bulk_ends_.load() - rate().time_for(room_ - inside);
  if (due <= now) return now;
  slices_inside_.fetch_sub(1);
  // There is then room for two slices, so that a fast lane does not sleep before each.
  return std::max(due + rate().time_for(kSliceBytes), now + kShortestWait);
}

void WriteGate::leave(uint64_t bytes, Instant now) {
  Instant ends = book(bytes, now);
  for (Instant known = bulk_ends_; known < ends && !bulk_ends_.compare_exchange_weak(known, ends);)
    continue;
  slices_inside_.fetch_sub(1);
}

Instant WriteGate::book(uint64_t bytes, Instant now) {
  Duration time = rate().time_for(bytes);
  Instant known = all_ends_;
  while (!all_ends_.compare_exchange_weak(known, std::max(known, now) + time)) continue;
  return std::max(known, now) + time;
}

}  // namespace pageferry

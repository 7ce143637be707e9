#include "core/link/bulk_window.h"

#include <algorithm>

namespace pageferry {
namespace {

constexpr Duration kShortestWait = 30us;
constexpr Duration kReservation = 500us;

}  // namespace

void BulkWindow::handle_sent(MigrationId migration, const Slot& slot, Duration round_trip,
                             Instant overdue) {
  double share = to_seconds(slot.ends - slot.starts) / to_seconds(round_trip);
  frames_.push_back({migration, slot.position, share, slot.sent, overdue});
  if (migration == drain_.migration) drain_ = {};
}

void BulkWindow::handle_delivered(const Slot& slot, Instant now) {
  last_delivery_ = now;
  furthest_delivered_ = std::max(furthest_delivered_, slot.position);
  handle_lost(slot);
}

void BulkWindow::handle_lost(const Slot& slot) {
  auto frame = std::ranges::find(frames_, slot.position, &Frame::position);
  if (frame != frames_.end()) frames_.erase(frame);
}

void BulkWindow::forget(MigrationId migration) {
  std::erase_if(frames_, [&](const Frame& frame) { return frame.migration == migration; });
  if (migration == drain_.migration) drain_ = {};
}

void BulkWindow::drain_for(MigrationId migration, Duration round_trip, Instant now) {
  drain_ = {migration, now + round_trip, now + round_trip + kReservation};
}

std::optional<Wait> BulkWindow::poll(MigrationId migration, uint64_t senders, Instant now) {
  if (now < drain_.dry) return Wait{drain_.dry};
  if (is_draining(now) && migration != drain_.migration) return Wait{now + kShortestWait};
  std::erase_if(frames_, [&](const Frame& frame) {
    return frame.overdue <= now && frame.position < furthest_delivered_;
  });
  double taken = 0, own = 0;
  for (const Frame& frame : frames_) {
    taken += frame.share;
    if (frame.migration == migration) own += frame.share;
  }
  if (frames_.empty()) return {};
  const Frame& last = frames_.back();
  // If it is overdue while earlier frames still arrive, it is queued behind them.
  bool is_queued = last.overdue <= now && now < last_delivery_ + (last.overdue - last.sent);
  bool has_room = taken < 1 && own * senders < 1;
  bool is_time_to_try = now >= last.overdue + (last.sent - frames_.front().sent);
  if (!is_queued && (has_room || is_time_to_try)) return {};
  // A pause is made longer by an eighth at most.
  return Wait{now + std::max(kShortestWait, (now - last.sent) / 8)};
}

}  // namespace pageferry

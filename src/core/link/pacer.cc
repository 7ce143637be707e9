#include "core/link/pacer.h"

#include <algorithm>

#include "base/planted.h"

namespace pageferry {
namespace {

// The acknowledgement that opens a window may go to another migration, so a full one is polled.
constexpr Duration kShortestPoll = 30us;

}  // namespace

Instant Pacer::idle_at() const {
  if (reports_ < kWitnesses) return counted_idle_at_;
  return std::max(counted_idle_at_, std::ranges::min(origins_) + booked_);
}

Duration Pacer::slip() const { return std::max<Duration>(std::ranges::min(slips_), 0s); }

std::optional<Wait> Pacer::poll_window(uint64_t window, Duration timeout, Instant now) const {
  if (PF_BUG(endless_window)) return {};
  if (bulk_in_flight() < window || now >= last_bulk_ + timeout) return {};
  Instant poll = now + std::max(kShortestPoll, (now - last_bulk_) / 8);
  return Wait{std::min(poll, last_bulk_ + timeout), WaitReason::kWindow};
}

Pacer::Booking Pacer::book(Duration time, uint64_t bulk_bytes, Instant earliest) {
  Booking booking{booked_, time, bulk_bytes_ += bulk_bytes, std::max(idle_at(), earliest)};
  booked_ += time;
  counted_idle_at_ = std::max(counted_idle_at_, earliest) + time;
  if (bulk_bytes > 0) last_bulk_ = earliest;
  return booking;
}

void Pacer::handle_report(const Booking& booking, Instant started, Instant now) {
  if (booking.place < furthest_.place) return;
  furthest_ = booking;
  // Only what was sent after it can still be queued, whatever was booked.
  Instant latest = now - booking.time;
  slips_[reports_ % kWitnesses] = started - booking.starts;
  origins_[reports_++ % kWitnesses] = std::min(started, latest) - booking.place;
  counted_idle_at_ = std::min(counted_idle_at_, latest + booked_ - booking.place);
}

void Pacer::handle_lost(const Booking& booking) {
  if (booking.place >= furthest_.place) furthest_ = booking;
}

}  // namespace pageferry

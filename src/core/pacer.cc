#include "core/pacer.h"

#include <algorithm>

namespace pageferry {
namespace {

// A little under the link's rate, so that a queue that did build up drains again.
constexpr double kHeadroom = 0.998;
constexpr double kSlowDown = 0.97;
constexpr double kSpeedUp = 1.003;
// A stall makes every frame in flight late at once, and says little about the link's rate. So
// frames bring the rate no lower than this share of the one that they were sent at.
constexpr double kDeepestCut = 0.75;
constexpr Rate kSlowest = Rate::gbit(0.01);
// Threads are not more punctual than this, however fast the link is.
constexpr Duration kLeastTolerance = 80us;
constexpr int kDriftOneIn = 5000;

}  // namespace

Pacer::Pacer(Rate nominal, uint64_t tolerance_bytes)
    : nominal_(nominal * kHeadroom), tolerance_bytes_(tolerance_bytes), rate_(nominal_) {}

Instant Pacer::idle_at() const {
  if (report_count_ < kReports) return counted_idle_at_;
  Instant reported = kNever;
  for (const Report& report : reports_) {
    reported = std::min(reported, report.started + rate_.time_for(position_ - report.position));
  }
  return std::max(counted_idle_at_, reported - tolerance());
}

Slot Pacer::send(uint64_t bytes, Instant now) {
  Instant starts = std::max(idle_at(), now);
  Slot slot{position_, starts, starts + rate_.time_for(bytes), rate_};
  position_ += bytes;
  counted_idle_at_ = std::max(counted_idle_at_, now) + rate_.time_for(bytes);
  return slot;
}

void Pacer::handle_report(const Slot& slot, Instant started) {
  reports_[report_count_++ % kReports] = {slot.position, started, started - slot.starts};
  Duration lateness = std::ranges::min(reports_, {}, &Report::lateness).lateness;
  if (lateness <= tolerance()) {
    rate_ = rate_ * kSpeedUp;
  } else if (rate_ > slot.rate * kDeepestCut) {
    rate_ = rate_ * kSlowDown;
  }
  rate_ = std::clamp(rate_, std::min(kSlowest, nominal_), nominal_);
}

void Pacer::reset() {
  rate_ = nominal_;
  counted_idle_at_ = {};
  reports_ = {};
  report_count_ = 0;
}

Duration Pacer::tolerance() const {
  return std::max(kLeastTolerance, rate_.time_for(tolerance_bytes_));
}

Instant PathClock::started(Instant sent, Instant arrival, Instant now) {
  Duration crept = offset_ + (now - set_at_) / kDriftOneIn;
  if (!set_ || arrival - sent <= crept) {
    set_ = true;
    offset_ = arrival - sent;
    set_at_ = now;
    return sent;
  }
  // The link cannot have got to it after we heard so, whatever the peer's clock says.
  return std::min(arrival - crept, now);
}

}  // namespace pageferry

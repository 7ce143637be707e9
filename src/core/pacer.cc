#include "core/pacer.h"

#include <algorithm>

#include "base/limits.h"

namespace pageferry {
namespace {

// A little under the link's rate, so that a queue that did build up drains again.
constexpr double kHeadroom = 0.998;
constexpr double kSlowDown = 0.97;
constexpr double kUndershoot = 0.92;
// For each chunk. Probing is gentle enough to be noticed before a queue builds up. If it has met no
// limit for this long, the link has recovered.
constexpr double kProbe = 0.0007;
constexpr double kSpeedUp = 0.003;
constexpr double kProbingChunks = 250;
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
    // A frame that holds the link only briefly says little about how much it can carry.
    double chunks = std::min(1.0, 1.0 * nominal_.bytes_in(slot.ends - slot.starts) / kChunkBytes);
    punctual_chunks_ += chunks;
    rate_ = rate_ * (1 + chunks * (punctual_chunks_ < kProbingChunks ? kProbe : kSpeedUp));
  } else {
    punctual_chunks_ = 0;
    Rate least = std::max(slot.rate * kDeepestCut, reported_rate() * kUndershoot);
    if (rate_ > least) rate_ = rate_ * kSlowDown;
  }
  rate_ = std::clamp(rate_, std::min(kSlowest, nominal_), nominal_);
}

void Pacer::reset() {
  rate_ = nominal_;
  counted_idle_at_ = {};
  reports_ = {};
  report_count_ = 0;
}

// The link has just carried this much, so there is no need to go far below it.
Rate Pacer::reported_rate() const {
  auto [first, last] = std::ranges::minmax(reports_, {}, &Report::position);
  if (last.started <= first.started) return nominal_;
  return {static_cast<double>(last.position - first.position) /
          to_seconds(last.started - first.started)};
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

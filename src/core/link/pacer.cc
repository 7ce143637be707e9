#include "core/link/pacer.h"

#include <algorithm>

#include "base/limits.h"

namespace pageferry {
namespace {

// A little under the link's rate, so that a queue that did build up drains again.
constexpr double kHeadroom = 0.998;
constexpr double kUndershoot = 0.95;
// About how far ahead the estimate looks. A rate that is wrong by some share makes frames late by
// at least that share of this time.
constexpr Duration kHorizon = 500us;

// How much the rate grows with each punctual chunk: at first so gently that a limit is noticed
// before a queue builds up, and faster once the link seems to have recovered. On a link so slow
// that chunks are rare, it grows with time instead.
constexpr double kProbe = 0.0007;
constexpr double kSpeedUp = 0.006;
constexpr double kProbingChunks = 250;
constexpr Duration kRecoveryTime = 1s;

constexpr Rate kSlowest = Rate::gbit(0.01);
// Threads are only so punctual, however fast the link is.
constexpr Duration kLeastTolerance = 80us;
// A queue that reports show is waited out, all but this much. It would otherwise stay for good.
constexpr Duration kIgnoredQueue = 25us;

// A path that was first measured while in use is measured again so often, with nothing in the way.
constexpr int kChecks = 2;
constexpr Duration kCheckInterval = 15ms;

constexpr int kDriftOneIn = 5000;
// A large frame's first bytes are sent only once this many are encrypted, which takes a moment.
constexpr uint64_t kLargeFrameBytes = 64 * kKiB;
constexpr Duration kLongestStart = 60us;

}  // namespace

Pacer::Pacer(Rate nominal, uint64_t tolerance_bytes)
    : nominal_(nominal * kHeadroom), tolerance_bytes_(tolerance_bytes), rate_(nominal_) {}

Instant Pacer::idle_at() const {
  if (report_count_ < kWitnesses) return counted_idle_at_;
  auto foretold_by = [&](const Report& witness) {
    return std::min(witness.passage.started + rate_.time_for(position_ - witness.slot.position),
                    latest_idle_at(witness));
  };
  // Frames that were held up on one channel say nothing of what has long overtaken them.
  Instant reported = foretold_by(furthest_);
  for (size_t age = 0; age < kWitnesses; ++age) {
    reported = std::min(reported, foretold_by(report(age)));
  }
  return std::max(counted_idle_at_, reported - kIgnoredQueue);
}

Slot Pacer::send(uint64_t bytes, Instant now) {
  Instant starts = std::max(idle_at(), now);
  Slot slot{position_, bytes, now, starts, starts + rate_.time_for(bytes)};
  position_ += bytes;
  counted_idle_at_ = std::max(counted_idle_at_, now) + rate_.time_for(bytes);
  earliest_idle_at_ = std::max(earliest_idle_at_, now) + nominal_.time_for(bytes);
  return slot;
}

void Pacer::handle_report(const Slot& slot, Passage passage, Instant now) {
  reports_[report_count_++ % reports_.size()] = {slot, passage, now};
  if (slot.position >= furthest_.slot.position) furthest_ = report(0);
  Duration lateness = Duration::max();
  for (size_t age = 0; age < kWitnesses; ++age)
    lateness = std::min(lateness, report(age).lateness());

  if (lateness <= tolerance()) {
    late_streak_ = 0;
    speed_up(slot.ends - slot.starts);
  } else {
    punctual_chunks_ = 0;
    if (++late_streak_ + kWitnesses >= reports_.size()) slow_down(lateness);
  }
  rate_ = std::clamp(std::max(rate_, proven_rate()), std::min(kSlowest, nominal_), nominal_);
  counted_idle_at_ =
      std::max(earliest_idle_at_, std::min(counted_idle_at_, latest_idle_at(report(0))));
}

void Pacer::reset() {
  rate_ = nominal_;
  counted_idle_at_ = earliest_idle_at_ = {};
  reports_ = {};
  furthest_ = {};
  report_count_ = 0;
  late_streak_ = 0;
}

void Pacer::speed_up(Duration frame_time) {
  // A frame that holds the link only briefly says little about how much it can carry.
  double chunks = std::min(1.0, 1.0 * nominal_.bytes_in(frame_time) / kChunkBytes);
  punctual_chunks_ += chunks;
  double growth = chunks * (punctual_chunks_ < kProbingChunks ? kProbe : kSpeedUp);
  rate_ = rate_ * (1 + std::max(growth, to_seconds(frame_time) / to_seconds(kRecoveryTime)));
}

// All recent frames met a queue, so they left as fast as the link can go. Stalls also make many
// frames late, but leave some of them bunched together: hence the fastest stretch.
void Pacer::slow_down(Duration lateness) {
  // Lanes report out of turn, and a stretch would then be credited with another's bytes.
  auto in_order = reports_;
  std::ranges::sort(in_order, {}, [](const Report& report) { return report.slot.position; });
  Rate carried = kSlowest;
  for (size_t first = 0; first + kWitnesses < in_order.size(); ++first) {
    carried = std::max(carried, carried_rate(std::span(in_order).subspan(first, kWitnesses + 1)));
  }
  Rate explained = rate_ * (to_seconds(kHorizon) / to_seconds(kHorizon + lateness));
  rate_ = std::min(rate_, std::max(carried * kUndershoot, explained));
  late_streak_ = 0;
}

// From the start of the first of these frames to that of the last.
Rate Pacer::carried_rate(std::span<const Report> stretch) const {
  double bytes = 0;
  for (const Report& report : stretch.first(stretch.size() - 1)) {
    bytes += static_cast<double>(report.slot.bytes) * report.slot.crowding;
  }
  Duration time = stretch.back().passage.started - stretch.front().passage.started;
  if (time <= 0s || bytes < kChunkBytes) return nominal_;
  return {bytes / to_seconds(time)};
}

// The latest frames all crossed between the first being sent and the last being done. Late threads
// can only lower this, never raise it. A shaper may have let one chunk through for nothing.
Rate Pacer::proven_rate() const {
  Rate proven = kSlowest;
  uint64_t bytes = 0;
  Instant from = kNever, to;
  for (size_t age = 0; age < std::min(report_count_, reports_.size()); ++age) {
    const Report& next = report(age);
    bytes += next.slot.bytes;
    from = std::min(from, next.slot.sent);
    to = std::max(to, next.passage.ended);
    if (bytes <= kChunkBytes || to <= from) continue;
    proven = std::max(proven, Rate{(bytes - kChunkBytes) / to_seconds(to - from)});
  }
  return proven;
}

// Once a frame is heard of, only those that were sent after it can still be queued.
Instant Pacer::latest_idle_at(const Report& witness) const {
  return witness.heard + rate_.time_for(position_ - witness.slot.position - witness.slot.bytes);
}

const Pacer::Report& Pacer::report(size_t age) const {
  return reports_[(report_count_ + reports_.size() - 1 - age) % reports_.size()];
}

Duration Pacer::tolerance() const {
  return std::max(kLeastTolerance, rate_.time_for(tolerance_bytes_));
}

Instant PathClock::started(uint64_t bytes, Instant sent, Instant arrival, Instant now) {
  Duration offset = any_.add(arrival - sent, sent);
  if (bytes >= kLargeFrameBytes) {
    offset = std::min(large_.add(arrival - sent, sent), offset + kLongestStart);
  }
  // The link cannot have got to it after we heard so, whatever the peer's clock says.
  return std::min(arrival - offset, now);
}

void PathClock::handle_busy_path(Instant now) {
  if (any_.at != kNever) return;
  checks_left_ = kChecks;
  next_check_ = now + kCheckInterval;
}

bool PathClock::poll_doubt(Instant now) {
  bool fell = trusted_ && any_.value < *trusted_ - kIgnoredQueue;
  if (fell || !trusted_ || any_.value > *trusted_) trusted_ = any_.value;
  if (fell || checks_left_ == 0 || now < next_check_) return fell;
  --checks_left_;
  next_check_ = now + kCheckInterval;
  return true;
}

Duration PathClock::Least::add(Duration sample, Instant taken) {
  Duration crept = at == kNever ? sample : value + (std::max(taken, at) - at) / kDriftOneIn;
  if (sample > crept) return crept;
  *this = {sample, taken};
  return sample;
}

}  // namespace pageferry

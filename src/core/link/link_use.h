#pragma once

#include <algorithm>
#include <array>

#include "core/driving.h"

namespace pageferry {

using TimeByReason = std::array<Duration, kWaitReasons>;

// Running totals of how long a host's link has carried frames, and why it has not.
struct LinkUse {
  Duration busy{};
  TimeByReason idle{};

  LinkUse operator-(const LinkUse& earlier) const {
    LinkUse since{busy - earlier.busy};
    std::ranges::transform(idle, earlier.idle, since.idle.begin(), std::minus());
    return since;
  }
};

// What one lane has been doing since the link ran out of frames. If this lane sends the next one,
// that is why the link was idle. No decision rests on it.
class LaneHistory {
 public:
  explicit LaneHistory(Instant now = {}) : since_(now) {}

  WaitReason reason() const { return state_.reason; }

  // From now on the lane waits or works as `state` says. Once that has run out, it is late.
  void enter(const Wait& state, Instant link_idle_at, Instant now) {
    if (std::exchange(link_idle_at_, link_idle_at) != link_idle_at) in_gap_ = {};
    Instant from = std::clamp(link_idle_at, std::min(since_, now), now);
    Instant due = std::clamp(state_.until, from, now);
    in_gap_[std::to_underlying(state_.reason)] += due - from;
    in_gap_[std::to_underlying(WaitReason::kLateThread)] += now - due;
    state_ = state;
    since_ = now;
  }
  // Up to the latest enter().
  const TimeByReason& in_gap() const { return in_gap_; }

 private:
  Wait state_{kNever, WaitReason::kNoLane};
  Instant since_;
  Instant link_idle_at_;
  TimeByReason in_gap_{};
};

}  // namespace pageferry

#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace pageferry {

// Tells a burst of faults from a storm that lasts.
//
// In a burst, bulk would only take cores from the vCPUs that are being woken. But a storm that
// lasts is ended by bulk, as when it gets ahead of a scan. So storms count as bursts only for a
// while, and for at most a fifth of the time.
class Burst {
 public:
  void handle_time(bool is_storm, Instant now) {
    Duration passed = std::clamp<Duration>(now - std::exchange(counted_, now), 0s, 1s);
    left_ += std::exchange(is_storm_, is_storm) ? -passed : passed / kCalmPerBurst;
    left_ = std::clamp<Duration>(left_, 0s, kLongest);
  }
  bool is_on() const { return is_storm_ && left_ > 0s; }

 private:
  static constexpr Duration kLongest = 20ms;
  static constexpr int kCalmPerBurst = 4;

  bool is_storm_ = false;
  Duration left_ = kLongest;
  Instant counted_;
};

}  // namespace pageferry

#pragma once

#include <algorithm>

#include "base/limits.h"

namespace pageferry {

// Learns how long to wait for a frame's acknowledgement before thinking its lane stuck. Too short,
// and a slow host or link is sent everything twice, which makes it slower still.
class AckTimer {
 public:
  void handle_round_trip(Duration time) { round_trip_ = std::min(round_trip_, time); }

  // An acknowledgement came this long after its frame should have left the link.
  void handle_ack(Duration after) {
    Duration lateness = std::clamp<Duration>(after - round_trip_, 0s, kLongest);
    high_lateness_ += (lateness - high_lateness_) / (lateness > high_lateness_ ? 4 : 32);
  }

  // It came this long after a frame of bulk did leave the link. Time in the link's queue is left
  // out, or a window that follows usual() would feed on the queue that it has let build up.
  void handle_bulk_ack(Duration after) {
    Duration lateness = std::clamp<Duration>(after - round_trip_, 0s, kLongest);
    Duration step = usual() / 256;
    common_lateness_ += std::clamp(lateness - common_lateness_, -step, 2 * step);
  }

  Duration round_trip() const { return round_trip_; }
  bool knows_round_trip() const { return round_trip_ < kLongest; }
  // Two in three acknowledgements of bulk come within this time. A few that are very late hardly
  // move it.
  Duration usual() const { return round_trip_ + common_lateness_; }

  // Counted from when the frame should have left a link of this rate. The frames of other lanes
  // may be mixed in with it.
  Duration timeout(Rate rate) const {
    return 2 * round_trip_ + kGrace + 3 * high_lateness_ + rate.time_for(2 * kChunkBytes);
  }

 private:
  static constexpr Duration kGrace = 500us;
  static constexpr Duration kLongest = 100ms;

  Duration round_trip_ = kLongest;  // The shortest seen.
  Duration high_lateness_{};
  Duration common_lateness_{};
};

}  // namespace pageferry

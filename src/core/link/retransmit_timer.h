#pragma once

#include <algorithm>
#include <optional>

#include "base/limits.h"

namespace pageferry {

// Learns how long to wait for a frame's acknowledgement before thinking its lane stuck. Too short,
// and a slow host or link is sent everything twice, which makes it slower still.
class RetransmitTimer {
 public:
  void handle_round_trip(Duration time) { shortest_ = std::min(shortest_.value_or(time), time); }

  // An acknowledgement came this long after its frame should have left the link.
  void handle_ack(Duration after) {
    Duration lateness = std::clamp<Duration>(after - round_trip(), 0s, kLongest);
    high_lateness_ += (lateness - high_lateness_) / (lateness > high_lateness_ ? 4 : 32);
  }

  // It came this long after a frame of bulk did leave the link. Time in the link's queue is left
  // out, or a window that follows usual() would feed on the queue that it has let build up.
  void handle_bulk_ack(Duration after) {
    Duration lateness = std::clamp<Duration>(after - round_trip(), 0s, kLongest);
    Duration step = usual() / 256;
    common_lateness_ += std::clamp(lateness - common_lateness_, -step, 2 * step);
  }

  std::optional<Duration> shortest_round_trip() const { return shortest_; }
  // The same, as far as timeouts follow it.
  Duration round_trip() const { return std::min(shortest_.value_or(kLongest), kLongest); }
  // Two in three acknowledgements of bulk come within this time. A few that are very late hardly
  // move it.
  Duration usual() const { return round_trip() + common_lateness_; }

  // Counted from when the frame should have left a link of this rate. The frames of other lanes
  // may be mixed in with it.
  Duration timeout(Rate rate) const {
    return 2 * round_trip() + kGrace + 3 * high_lateness_ + rate.time_for(2 * kChunkBytes);
  }

 private:
  static constexpr Duration kGrace = 500us;
  static constexpr Duration kLongest = 100ms;

  std::optional<Duration> shortest_;
  Duration high_lateness_{};
  Duration common_lateness_{};
};

}  // namespace pageferry

#pragma once

#include "base/limits.h"

namespace pageferry {

// What one migration's acknowledgements say of its path: how long a frame was queued, how much
// has to be in flight, and when a frame is overdue.
class RoundTrip {
 public:
  // No wait follows a greeting or a lateness further than this, which may be of a stall.
  static constexpr Duration kLongest = 100ms;

  void handle_greeting(Duration time) { bare_ = std::min(bare_, time); }
  // A frame of each size has to cross an empty link, or our own queue would pass for delay. Only
  // its acknowledgement makes it a sample, and that may be late or lost.
  bool has_bare_sample(uint64_t bytes) const;
  bool wants_bare_sample(uint64_t bytes, Instant now) const {
    return !has_bare_sample(bytes) || now >= sample_expires_;
  }
  void handle_sent_alone(Instant now);
  // Returns how long a frame was queued, whose first bytes and acknowledgement spent `on_path`
  // between the two kernels. So neither a late reader nor the hosts' clocks have a part in it.
  // Those first bytes may be a whole TLS record, whose time on a link of this `rate` is no queue.
  Duration measure_queue(uint64_t bytes, bool alone, Duration on_path, Rate rate);
  // An acknowledgement came this long after its frame should have left the link,
  void handle_ack(Duration after);
  // and, for bulk, after it did. If this took in the queue, a window would feed on its own queue.
  void handle_bulk_ack(Duration after);

  // With no queue. It is zero until one is known.
  Duration bare() const { return bare_ == Duration::max() ? 0s : bare_; }
  // Two in three acknowledgements of bulk come this long after their frames have left the link.
  Duration usual() const { return bare() + usual_lateness_; }
  // Counted from when the frame should have left a link of this rate. Too short, and a slow host
  // or link is sent everything twice, which makes it slower still.
  Duration timeout(Rate rate) const { return least_timeout(rate) + 3 * high_lateness_; }
  // The same, if neither host were ever late.
  Duration least_timeout(Rate rate) const;

 private:
  Duration bare_ = Duration::max();
  Duration least_for_large_ = Duration::max();
  bool is_measured_ = false;
  uint64_t largest_alone_ = 0;  // A greeting does not count, as it may have been held up.
  Instant sample_expires_;
  Duration sample_life_ = kLongest / 4;
  Duration high_lateness_{};
  Duration usual_lateness_{};
};

}  // namespace pageferry

#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "base/units.h"

namespace pageferry {

// A frame's place in the stream of all bytes that this host has put on its link.
struct Slot {
  uint64_t position = 0;
  uint64_t bytes = 0;
  Instant sent;
  Instant starts;  // When the link should get to its first byte,
  Instant ends;    // and be done with its last.
  // The link carries about this many bytes for each of ours, if other hosts send on it too.
  double crowding = 1;
};

// What an acknowledgement tells of a frame, on this host's clock.
struct Passage {
  Instant started;  // The link got to its first byte,
  Instant ended;    // and was done with its last by this time at the latest.
};

// Estimates how long the link's queue is, which no socket can tell us.
//
// It counts what was sent and assumes that the link drains it at its rate. Receivers report when
// the link really got to each frame. Late frames lengthen the estimate at once. If they stay
// late, the assumed rate falls to what the link was seen to carry. Punctual ones raise it again,
// gently, and frames that crossed faster than it allows raise it at once.
class Pacer {
 public:
  // A frame counts as late when the queue before it was `tolerance_bytes` longer than estimated.
  Pacer(Rate nominal, uint64_t tolerance_bytes);

  Rate rate() const { return rate_; }
  Rate nominal() const { return nominal_; }
  // How much of the nominal rate that is.
  double share() const { return rate_.bytes_per_second / nominal_.bytes_per_second; }
  // When all that was sent will have left the queue.
  Instant idle_at() const;

  Slot send(uint64_t bytes, Instant now);
  void handle_report(const Slot& slot, Passage passage, Instant now);
  // Forgets all that was sent and reported.
  void reset();

 private:
  // One slow thread makes one lane's frames late, while a queue delays all. So only what the most
  // punctual of the latest reports says is believed.
  static constexpr size_t kWitnesses = 6;

  struct Report {
    Slot slot;
    Passage passage;
    Instant heard;

    Duration lateness() const { return passage.started - slot.starts; }
  };

  void speed_up(Duration frame_time);
  void slow_down(Duration lateness);
  Rate carried_rate(std::span<const Report> stretch) const;
  Rate proven_rate() const;
  Instant latest_idle_at(const Report& witness) const;
  const Report& report(size_t age) const;
  Duration tolerance() const;

  const Rate nominal_;
  const uint64_t tolerance_bytes_;
  Rate rate_;
  uint64_t position_ = 0;
  Instant counted_idle_at_;
  Instant earliest_idle_at_;  // At the nominal rate, which is a limit even if the link is faster.
  std::array<Report, 3 * kWitnesses + 1> reports_;
  Report furthest_{};  // Of the frame that was sent last, among those reported.
  size_t report_count_ = 0;
  size_t late_streak_ = 0;
  double punctual_chunks_ = 0;  // Since the last sign of a queue.
};

// Turns times on a peer's clock into ours, less the time that the bare path takes. The quickest
// frame so far sets the offset between the two, which creeps so as to follow the clocks' drift.
class PathClock {
 public:
  // When the link got to a frame that was sent at `sent`, and began to arrive at `arrival`.
  Instant started(uint64_t bytes, Instant sent, Instant arrival, Instant now);
  // True once, after the path has turned out clearly shorter than was thought. It was then measured
  // through a queue, which may still stand, and which no report will show.
  // A queue that stands quite still gives no such sign. So it is also true a few times soon after
  // handle_busy_path(), which counts if it comes before the first measurement.
  bool poll_doubt(Instant now);
  void handle_busy_path(Instant now);

 private:
  struct Least {
    Duration value{};
    Instant at = kNever;

    Duration add(Duration sample, Instant taken);
  };

  Least any_;
  Least large_;
  int checks_left_ = 0;
  Instant next_check_;
  std::optional<Duration> trusted_;  // The highest that the offset has been since the last doubt.
};

}  // namespace pageferry

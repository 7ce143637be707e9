#pragma once

#include <array>
#include <optional>

#include "wire/frames.h"

namespace pageferry {

// A source's side of Intake: when one migration's bulk may next be sent, if other hosts send to
// the same destination.
//
// It keeps a schedule of the whole link, in which each frame of its own bulk is followed by one of
// every rival's. If its frames are reported to have met a queue, the schedule slips by as much. All
// rivals do the same, so the queue drains, and they fall into taking turns. The schedule stands
// still while anyone's faults have the link, so they keep those turns.
class BulkShare {
 public:
  // News takes `round_trip` from when a frame leaves the link.
  void handle_rivals(const std::optional<wire::Rivals>& rivals, Rate link, Duration round_trip,
                     Instant now);
  // These two are for frames of bulk. The first returns the frame's place in the schedule, which
  // goes back in with the report of it.
  Duration handle_sent(uint64_t bytes, Rate link, Instant now);
  void handle_report(Duration place, Instant started, Instant now);

  uint64_t senders() const { return rivals_ ? rivals_->senders : 1; }
  bool is_scouting() const { return scout_until_ != Instant(); }
  bool has_rivals() const { return rivals_.has_value(); }
  // By then the link is done with all that is known of. A frame may wait so long, and not be stuck.
  Instant clear_at() const { return std::max(due_until_, booked_until()); }
  Instant next_turn() const { return std::max(scout_until_, booked_until()); }
  // Frames are smaller, since one from each rival may reach the queue at the same time.
  uint64_t most_blocks() const;

 private:
  // One late thread is not taken for a queue: the most punctual of this many reports is believed.
  static constexpr size_t kWitnesses = 4;

  Instant booked_until() const;
  Duration book(Duration time, Instant earliest);

  std::optional<wire::Rivals> rivals_;
  // Faults have the link until the first at least and the second at most. The third is a reckoning.
  Instant held_until_;
  Instant due_until_;
  Instant faults_until_;
  Instant counted_until_;
  Duration booked_{};  // In all.
  // When the schedule began, by each of the latest reports.
  std::array<Instant, kWitnesses> origins_{};
  size_t report_count_ = 0;
  uint64_t aftermath_ = 0;  // Bytes yet to be sent in small frames.
  Instant last_bulk_;
  Instant scout_until_;
};

}  // namespace pageferry

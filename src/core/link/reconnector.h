#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "base/ids.h"
#include "core/driving.h"
#include "core/settings.h"

namespace pageferry {

// When one lane of a source calls its destination, and how long it bears silence.
//
// Silence has two causes that look alike, and have opposite cures. A connection that was opened
// during an outage may stay silent for good, so only a new one helps. A destination that is short
// of CPU takes its callers in turn, so a new one goes to the back of the queue and adds to the
// work. So once an outage has lasted, the lanes of a channel part ways: the first two go on
// probing, the third keeps its place in the queue, and the rest stand by.
//
// A migration that has yet to get its turn needs one lane of each channel, and dozens may wait. So
// only its first lane calls, and in an outage that lasts also the one that queues.
class Reconnector {
 public:
  // What the lanes of a migration learn from each other. It needs no lock.
  struct Shared {
    std::array<std::atomic<Instant>, 2> came_up{};   // By channel: when a lane last did.
    std::array<std::atomic<Instant>, 2> answered{};  // And when that lane had called.
    std::array<std::atomic<Instant>, 2> went_down{};
    std::atomic<Instant> slow_until{};    // Till then, the destination counts as slow.
    std::atomic<Instant> stalls_until{};  // The same, by the silences of lanes that were up.
  };

  // What the migration needs in order to go on, when this lane is down.
  enum class Need : uint8_t {
    kAnyLane,   // Of its channel, which has none.
    kThisLane,  // A pass cannot end until it is back, since it went down with frames in flight.
    // The migration has waited in line, and now has its turn. If its calls were answered late, that
    // was for the moves ahead of it.
    kAllLanes,
    kNone,
    // The rest are of a migration that has yet to get its turn.
    kOneLane,      // Of its channel, which has none.
    kOneLaneLast,  // The same, but it is in line, and lets the moves that have their turn call
                   // first.
    kSeat,         // The destination is full. One lane asks now and then whether it still is.
    kNoSecondLane,
  };

  // The lanes of a channel that call for kOneLane. The caller has to wake them when that need
  // arises, and all lanes when the migration gets its turn.
  static LaneSet first_callers(Channel channel);

  // `is_new` says that the migration has yet to reach its destination, so no vCPU can be waiting.
  Reconnector(Shared& shared, LaneId lane, const Settings& settings, bool is_new, Instant now);

  // True if the lane is to call now, and false if it stands by for another pause.
  bool take_turn(Need need, Instant now);
  // The lane waits for frames until then at most. If it is any later in reading one, this host was
  // held up, and the destination is not to blame.
  void handle_sleep(Instant until) { listening_until_ = until; }
  void handle_frame(Instant now);
  // Returns true if the lane had been up. With `awaits_vmm`, no call was made, because the VMM here
  // is still at work on what the call needs.
  bool handle_down(Instant now, bool awaits_vmm = false);

  // The connection is given up after this long without a byte.
  Duration patience(Instant now) const;
  // When to ask for that again, since other lanes may shorten it, and allowances run out.
  Instant next_look(Instant now) const;
  // How long to wait before the next turn.
  Duration pause(Instant now) const;

 private:
  Instant first_call_for(Need need) const;
  Duration before_timeout(Duration wait, Instant now) const;
  void note_slowness(Duration silence, Instant now);

  Shared& shared_;
  std::atomic<Instant>& came_up_;
  std::atomic<Instant>& answered_;
  std::atomic<Instant>& went_down_;
  const unsigned index_;  // Within its channel.
  const Settings settings_;

  bool is_new_;
  bool up_ = false;
  bool awaits_vmm_ = false;
  bool is_one_lane_ = false;  // Its latest call was for kOneLane or kOneLaneLast.
  std::optional<Instant> stands_by_until_;
  Instant down_since_;
  Instant failed_at_;   // Its latest call or connection, or its last agent's.
  uint64_t calls_ = 0;  // Since then.
  Duration call_patience_{};
  Instant heard_;        // Or called.
  Duration slowness_{};  // The longest recent silence that ended in a frame.
  Instant slow_until_;
  Instant listening_until_ = kNever;
};

}  // namespace pageferry

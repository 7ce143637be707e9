#pragma once

#include <map>
#include <span>
#include <vector>

#include "driver/event_ring.h"
#include "pageferry/v1/waits.pb.h"

// The means to say where a stretch of time went, from the events in a host's ring.
namespace pageferry {

using driver::Activity;
using driver::TraceEvent;
using driver::TraceThread;
using Cause = v1::SlowFault::Cause;

struct Interval {
  Instant from;
  Instant until;

  Duration length() const { return std::max<Duration>(until - from, 0s); }
  // Threads that were stopped together do not all run again at once.
  bool ends_near(Instant time) const { return abs(until - time) < length() / 4; }
  Interval within(Interval other) const {
    return {std::max(from, other.from), std::min(until, other.until)};
  }
};

// The events from `since` on, oldest first. Those that are noted when they end, such as a wait for
// a lock, are moved to when they began.
// They begin `lead` before the last event before `since`, so that a stopped agent's are among them.
std::vector<TraceEvent> read_events(const driver::EventRing& ring, Instant since,
                                    Duration lead = {});

// What one thread did from one of its events until the next.
struct ThreadSpan {
  TraceEvent event;
  Interval time;
  // The thread was due to run and did not. It lies at the end of a wait, or in the midst of work.
  Interval stalled;
  std::vector<Interval> locked;
  std::vector<ChunkRange> chunks;

  bool is(Activity activity) const { return event.activity == activity; }
  bool covers(ChunkRange page) const;
};

// The spans of one migration's threads, by when they began. The last of each lasts until `end`.
std::vector<ThreadSpan> spans_of(std::span<const TraceEvent> events, uint16_t migration,
                                 Instant end);

// Splits an interval among causes. Many things go on at once, so each claims the time in which it
// held the fault up, and a moment goes to the claim of the lowest rank.
class Claims {
 public:
  void add(int rank, Cause cause, Interval time);
  // Claims what of a span lies in `time`: for the lock, for a core, and the rest for `cause`.
  void add(int rank, Cause cause, const ThreadSpan& span, Interval time);
  // Only the first two.
  void add_stalls(int rank, const ThreadSpan& span, Interval time);

  // Adds to the fault's parts, and returns how much of `time` nothing has claimed.
  Duration count(Interval time, v1::SlowFault& fault) const;

 private:
  struct Claim {
    std::pair<int, int> rank;
    Cause cause;
    Interval time;
  };

  std::vector<Claim> claims_;
};

void add_part(v1::SlowFault& fault, Cause cause, Duration time);

}  // namespace pageferry

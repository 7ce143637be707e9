#pragma once

#include <vector>

#include "base/histogram.h"
#include "core/link/cuts.h"
#include "core/migration/summary.h"
#include "core/stats/stalls.h"

namespace pageferry {

// A copy of all that one side has counted since its agent took the migration up. It is for metrics
// and reports, which do their sums on it once the core's lock is free again.
struct Observation {
  Instant time;
  Summary summary;
  Cuts cuts;

  // At the source.
  uint64_t examined_bytes = 0;
  Duration round_trip{};  // The shortest, or zero.

  // At the destination.
  Histogram fault_times;
  std::vector<Stalls::Account> stalls;
  size_t most_waiting = 0;

  // Summed over all threads, with the waits that are not over.
  Duration stall() const;
};

}  // namespace pageferry

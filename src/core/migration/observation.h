#pragma once

#include <vector>

#include "base/histogram.h"
#include "core/link/cuts.h"
#include "core/link/link_use.h"
#include "core/migration/summary.h"
#include "core/precopy/pass_log.h"
#include "core/receive/crowding.h"
#include "core/receive/slowest_faults.h"
#include "core/stats/blackout_steps.h"
#include "core/stats/stalls.h"

namespace pageferry {

// A copy of all that one side has counted since its agent took the migration up. It is for metrics
// and reports, which do their sums on it once the core's lock is free again.
struct Observation {
  Instant time;
  Summary summary;
  Cuts cuts;
  Epoch epoch;
  uint16_t number_in_trace = 0;  // Which the driver fills in.
  BlackoutSteps steps;

  // At the source.
  PassLog passes;
  uint64_t examined_bytes = 0;
  Duration round_trip{};  // The shortest, or zero.
  Rate link_rate;         // As far as the host has measured it.
  Rate host_rate;         // What it takes of a link that is contended, and otherwise the same.
  LinkUse link_before_pause;
  LinkUse link_after_pause;

  // At the destination.
  Histogram fault_times;
  SlowestFaults slowest_faults;
  Crowding::Figures crowding;
  std::vector<Stalls::Account> stalls;
  size_t most_waiting = 0;
  Duration load_faults{};  // For this long the VMM waited for memory while it loaded the VM.

  // Summed over all threads, with the waits that are not over.
  Duration stall() const;
};

}  // namespace pageferry

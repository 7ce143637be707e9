#pragma once

#include <span>

#include "base/vm_spec.h"
#include "core/change_curve.h"

namespace pageferry {

// All that a migration's course depends on, besides how the VM writes.
struct Circumstances {
  std::span<const RegionShape> shapes;
  bool untracked_writes = false;
  int64_t fixed_passes = -1;  // As for Switchover.
  Duration max_blackout{};
  Rate link;
  Duration round_trip{};
  Rate comparing;  // Of all bulk lanes together.
};

struct Forecast {
  uint32_t passes = 0;
  Duration precopy{};   // From the start, preparation included, until the pause.
  Duration postcopy{};  // Zero if the VM converges.
  uint64_t transferred_bytes = 0;
  uint64_t postcopy_bytes = 0;
  // The longest that any memory is left alone between two passes. The sample should be as long.
  Duration longest_age{};
};

// Plays a migration through on paper. The real Switchover decides when precopy ends.
Forecast forecast(const Sample& sample, const Circumstances& circumstances);

}  // namespace pageferry

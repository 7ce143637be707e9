#pragma once

#include "base/units.h"

namespace pageferry {

// When a VMM ran the callbacks of one command, by its own reading of CLOCK_MONOTONIC. Only a pause
// has the two times in the middle. Otherwise they are the same as `began` and `ended`.
struct CallbackTimes {
  Instant began;
  Instant stopped;  // The guest ran on until then.
  Instant between;  // The first of two callbacks returned.
  Instant ended;

  bool operator==(const CallbackTimes&) const = default;
};

}  // namespace pageferry

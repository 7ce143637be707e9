#pragma once

#include "base/units.h"

namespace pageferry {

// When a VMM ran the callbacks of one command, by its own reading of CLOCK_MONOTONIC. A pause has
// two callbacks, and `between` is when the first returned. Otherwise that is the same as `ended`.
struct CallbackTimes {
  Instant began;
  Instant between;
  Instant ended;

  bool operator==(const CallbackTimes&) const = default;
};

}  // namespace pageferry

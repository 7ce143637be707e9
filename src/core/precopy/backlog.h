#pragma once

#include <cstdint>

#include "base/units.h"

namespace pageferry {

// All that pausing the VM would leave to do, by what the latest pass of precopy found.
struct Backlog {
  uint64_t bytes = 0;  // They are dirty, whether that pass took them or left them out.
  Duration time{};     // To deal with those, at what they have been seen to cost.
  // The pass left nothing out, so the next finds only what has been written since.
  bool was_cleared = true;
};

}  // namespace pageferry

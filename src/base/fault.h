#pragma once

#include "base/ids.h"

namespace pageferry {

// A byte of guest memory that a thread of the VMM waits for.
struct Fault {
  size_t region = 0;
  uint64_t offset = 0;
  ThreadId thread;
};

}  // namespace pageferry

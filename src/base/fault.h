#pragma once

#include "base/ids.h"

namespace pageferry {

// A byte of guest memory that a thread of the VMM waits for.
struct Fault {
  size_t region = 0;
  uint64_t offset = 0;
  ThreadId thread;
};

// Whom placing a page wakes. To find its waiters the kernel walks all of the VM's, under one lock.
enum class Wake : uint8_t { kWaiters, kNobody };

}  // namespace pageferry

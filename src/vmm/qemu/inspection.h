#pragma once

#include <string>
#include <vector>

#include "vmm/qemu/monitor.h"

namespace pageferry::qemu {

// One of QEMU's memory backends.
struct Backend {
  std::string id;
  uint64_t bytes = 0;

  auto operator<=>(const Backend&) const = default;
};

// Asks QEMU what it has built, and refuses a machine that cannot be moved safely. Returns the
// backends sorted by id, so that the order of two hosts' command lines does not matter. A balloon
// is allowed only under a manager, which holds off discards during a move.
Result<std::vector<Backend>> inspect(Monitor& monitor, bool managed);

}  // namespace pageferry::qemu

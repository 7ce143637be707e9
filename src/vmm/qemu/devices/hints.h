#pragma once

#include <array>

#include "vmm/qemu/inspect/ram.h"

namespace pageferry::qemu {

// The pages that QEMU and KVM will touch while device state is loaded. They do so one after
// another, so each would add a round trip to the blackout. With these, they are all fetched at
// once, while QEMU is still busy with its firmware. A hint that is wrong or missing costs only
// time.
struct Hints {
  uint64_t count = 0;
  std::array<Spot, 64> pages{};

  // At the source, while the VM still runs.
  static Hints gather(const Exports& qemu, Monitor& monitor, const Ram& ram);

  // At the destination. Returns at once, and the pages are on their way.
  void fetch(const Ram& ram) const;
};

}  // namespace pageferry::qemu

#pragma once

#include "base/units.h"

namespace pageferry {

// What the manager of a VM, such as libvirt, asks of one side of its migration. The manager repeats
// all of it, so none of it has to outlive an agent, and the defaults commit to nothing.
struct Terms {
  // The most that QEMU takes. A manager allows this for a guest that it has stopped already.
  static constexpr std::chrono::milliseconds kAnyDowntime = 2000s;

  // The VM is to be this host's. At the source that cancels, and at the destination it claims.
  bool wants_vm = false;

  // Only a destination uses these three.
  Instant claim_lapses = kNever;
  bool asks_first = false;  // It does not yet take a VM that the source has handed over.
  bool refuses_vm = false;  // It gives such a VM back.

  // Only a source uses the rest.
  bool wants_vm_unless_whole = false;  // As `wants_vm`, until the whole VM has been offered.
  // Switch to postcopy now. Until then, the VM is offered only with all its memory: a manager knows
  // of no postcopy but one that it has ordered, and takes any other failed move to have stayed.
  bool starts_postcopy = false;
  bool allows_postcopy = false;  // It may yet order that.
  Duration max_downtime{};       // Without postcopy, the VM is paused once the rest fits in this.
  bool allows_throttle = false;  // The guest may be slowed until it does.

  bool operator==(const Terms&) const = default;
};

}  // namespace pageferry

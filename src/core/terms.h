#pragma once

#include "base/units.h"

namespace pageferry {

// What the manager of a VM, such as libvirt, asks of one side of its migration. The manager repeats
// all of it, so none of it has to outlive an agent, and the defaults commit to nothing.
struct Terms {
  enum class Postcopy : uint8_t {
    kForbidden,   // The VM is offered only once all its memory is at the destination.
    kWhenItPays,  // As in a migration without a manager.
    kNow,
  };

  // The VM is to be this host's. At the source that cancels, and at the destination it claims.
  bool wants_vm = false;

  // Only a source uses the rest.
  Postcopy postcopy = Postcopy::kForbidden;
  Duration max_downtime{};  // Without postcopy, the VM is paused once the rest fits in this.

  bool operator==(const Terms&) const = default;
};

}  // namespace pageferry

#pragma once

#include "vmm/qemu/hooks/commands.h"

namespace pageferry::qemu {

// Has `yank` pass over the monitors that the adapter and its proxy hold, since nothing could
// connect to them again. It does nothing in a QEMU that lacks what that takes. Call it once, before
// QEMU serves a monitor.
void spare_own_monitors(QmpCommand* yank);

}  // namespace pageferry::qemu

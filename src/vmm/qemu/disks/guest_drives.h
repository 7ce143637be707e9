#pragma once

#include <vector>

#include "base/result.h"
#include "vmm/qemu/hooks/exports.h"
#include "vmm/qemu/inspect/inventory.h"

// The parts of `query-block`'s answer that the adapter needs. That command reads every RBD image
// that has no format node above it, with the big lock, and so freezes the guest while Ceph hangs.
// These functions ask nothing of the storage. They need the big lock.
namespace pageferry::qemu::block_layer {

Result<std::vector<GuestDrive>> guest_drives(const Exports& exports);

// Whether another QEMU would write to one of the guest's writable images merely as it opens it.
Result<bool> has_fragile_image(const Exports& exports);

}  // namespace pageferry::qemu::block_layer

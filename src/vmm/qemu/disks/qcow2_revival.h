#pragma once

#include "base/result.h"
#include "vmm/qemu/disks/block_graph.h"

namespace pageferry::qemu::block_layer {

// QEMU activates a qcow2 by closing it and opening it again. If that fails, it leaves the node
// without a driver, and with a state that must not be closed once more. This makes such a node an
// inactive qcow2 again, with its name, options and users. `file` is its primary child.
//
// It writes nothing, and changes nothing if it fails. It needs the big lock, and a node that no I/O
// thread serves.
Result<> revive_qcow2(BlockDriverState* node, BdrvChild* file);

}  // namespace pageferry::qemu::block_layer

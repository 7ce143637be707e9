#pragma once

#include "vmm/qemu/disks/block_graph.h"
#include "vmm/qemu/hooks/exports.h"

// QEMU cannot be asked how much of a chain a mirror copies, so the command that starts one is
// watched. Both functions need the big lock.
namespace pageferry::qemu::block_layer {

// Call it once.
Result<> watch_mirrors();
// Whether the latest mirror of that node is known to copy what lies in its bases too.
bool mirrors_whole_chain(const BlockDriverState* node);

}  // namespace pageferry::qemu::block_layer

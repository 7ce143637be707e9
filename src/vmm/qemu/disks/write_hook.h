#pragma once

#include "base/disk_traits.h"
#include "vmm/qemu/disks/block_graph.h"

// An older copy of a disk, or another volume, lacks the disk's last writes. The source must not
// read its storage to find those, since a read through QEMU cannot be given up if that hangs. So
// the adapter stands between QEMU and its block drivers, and notes a few sectors as they are
// written. See journal/decisions/last-writes-identify-a-disk.md. These need the big lock.
namespace pageferry::qemu::block_layer {

// Call it once. If QEMU's drivers have an unknown layout, no sector will be known.
Result<> watch_writes();
// Takes in the nodes that QEMU has opened since, and forgets those that it has closed.
void watch_present_nodes();
// For a mirror that is about to start.
void watch_mirror(BlockDriverState* source, BlockDriverState* target);
// While this is set, the data of writes is not looked at, since QEMU's thread would wait for each
// page that has yet to arrive. It needs no lock.
void set_memory_is_arriving(bool is_arriving);

// Of the file or the volume below that image, by their offsets there.
SectorDigests written_sectors(BlockDriverState* image);
void assume_written(BlockDriverState* image, const SectorDigests& sectors);
// Of the target of that image's latest mirror, by their offsets on the guest's disk.
SectorDigests mirrored_sectors(BlockDriverState* image);

}  // namespace pageferry::qemu::block_layer

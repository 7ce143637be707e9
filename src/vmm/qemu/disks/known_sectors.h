#pragma once

#include "base/traits.h"
#include "vmm/qemu/hooks/exports.h"

// Fills in DiskTraits::sectors in the pause. These take the big lock.
namespace pageferry::qemu {

// For a source that has written all that it will. It reads nothing from the storage. With
// `has_fragile_image`, the QEMU of a failed move may have written an image's tables unseen.
Result<> note_sectors_at_source(const Exports& qemu, bool has_fragile_image, Traits::Disks& disks);

// Reads those sectors of each disk that nothing else shows to be the source's.
Result<> read_sectors_at_destination(const Exports& qemu, const Traits::Disks& sources,
                                     Traits::Disks& disks);

// For a destination that has taken the VM, whose guest may write nothing before its next move.
Result<> inherit_sectors(const Exports& qemu, const Traits::Disks& sources);

}  // namespace pageferry::qemu

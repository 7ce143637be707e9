#pragma once

#include "base/traits.h"
#include "vmm/qemu/hooks/exports.h"

// Samples that are read in the pause, of images that nothing else could tell from others. A block
// device without an identity is read without the big lock, and stays unsampled if it does not
// answer in time. These take the big lock.
namespace pageferry::qemu {

// For a source that has written all that it will.
Result<> sample_at_source(const Exports& qemu, Traits::Disks& disks);
// Reads the places that the source has sampled, where either host has a volume.
Result<> sample_at_destination(const Exports& qemu, const Traits::Disks& sources,
                               Traits::Disks& disks);

}  // namespace pageferry::qemu

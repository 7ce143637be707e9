#pragma once

#include "base/traits.h"
#include "vmm/qemu/hooks/exports.h"

// Samples that are read in the pause, of images that nothing else could tell from others: a block
// device without an identity, and an image that a mirror has copied, in case the state is loaded
// elsewhere. Storage that does not answer in time leaves an image unsampled. These take the big
// lock, but do not hold it while they read.
namespace pageferry::qemu {

// For a source that has written all that it will.
Result<> sample_at_source(const Exports& qemu, Traits::Disks& disks);
// Reads the places that the source has sampled, where either host has a device.
Result<> sample_at_destination(const Exports& qemu, const Traits::Disks& sources,
                               Traits::Disks& disks);

}  // namespace pageferry::qemu

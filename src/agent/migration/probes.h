#pragma once

#include <span>

#include "core/precopy/write_sampler.h"
#include "memory/guest_memory.h"

namespace pageferry {

// Reads the probe of each chunk from `first` on. It allocates no small page, and reads as zeros
// whatever cannot be read.
void read_probes(const GuestMemory& memory, const Layout& layout, ChunkIndex first,
                 std::span<Probe> into);

}  // namespace pageferry

#pragma once

#include <cstdint>

namespace pageferry {

// Asks for the masks of the chunks that come 32 after this one, in order to write them. There need
// be no memory there. A pass goes through each map of blocks in rising order, under a lock and on
// one lane's core after another, so each cache line would otherwise be waited for.
inline void prefetch_masks_after(const uint64_t& mask) {
  asm volatile("prefetchw 256(%0)" : : "r"(&mask));
}

// Asks for this mask, in order to write it.
inline void prefetch_mask(const uint64_t& mask) { asm volatile("prefetchw (%0)" : : "r"(&mask)); }

}  // namespace pageferry

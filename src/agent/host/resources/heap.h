#pragma once

#include <malloc.h>

#include "base/units.h"

// A burst of moves has hundreds of threads, each with buffers from an arena of its own. Left alone,
// glibc keeps all that memory. See journal/decisions/giving-memory-back.md.
namespace pageferry {

// Lanes' buffers then go back to the kernel as they are freed. Call it before there are threads.
inline void keep_large_buffers_off_the_heap() { ::mallopt(M_MMAP_THRESHOLD, 256 * kKiB); }

// It locks each arena in turn, so call it only while no fault can be waiting.
inline void trim_heap() {
  // A sanitizer has its own heap. glibc's is then never set up, and two threads would do so at
  // once.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
  ::malloc_trim(0);
#endif
}

}  // namespace pageferry

#pragma once

#include <malloc.h>

#include "base/units.h"

// A burst of moves has hundreds of threads, each with buffers from an arena of its own. Left alone,
// glibc keeps all that memory. See journal/decisions/giving-memory-back.md.
namespace pageferry {

// Makes glibc return memory to the kernel as it is freed. Call it before there are threads.
inline void configure_heap() {
  // Lanes' buffers get mappings of their own.
  ::mallopt(M_MMAP_THRESHOLD, 256 * kKiB);
  // malloc_trim() never shrinks the top of a thread's arena. Only free() does, and by default it
  // leaves up to 256 KiB in each.
  ::mallopt(M_TOP_PAD, 0);
  ::mallopt(M_TRIM_THRESHOLD, 64 * kKiB);
  // A block in a fast bin would keep free() from joining all that lies below it to the top.
  ::mallopt(M_MXFAST, 0);
}

// It locks each arena in turn, so call it only while no fault can be waiting.
inline void trim_heap() {
  // A sanitizer has its own heap. glibc's is then never set up, and two threads would do so at
  // once.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
  ::malloc_trim(0);
#endif
}

}  // namespace pageferry

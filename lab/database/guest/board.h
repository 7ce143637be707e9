// The memory through which the harness directs the guest and reads its results. board.py mirrors
// these structures, and defines the addresses and sizes that are written in capitals here.
#pragma once

#include <stdint.h>

#include "command.h"

struct Control {
  uint64_t text_bytes;   // Of English at TEXT_ADDRESS.
  uint64_t slice_bytes;  // Each vCPU has one slice for its database, from SLICES_ADDRESS on.
  uint64_t load_bytes;   // How much of its slice a vCPU fills with rows.
  uint64_t skewed;
  uint64_t interval_ticks;  // The least time from one of a vCPU's transactions to its next.
  uint64_t start_ticks;     // When the first window begins.
  uint64_t window_ticks;
  uint64_t command;
};

// The transactions that ended within one stretch of time.
struct Window {
  uint64_t count;
  uint64_t slowest_ticks;
};

// Each vCPU has an arena of its own. It begins with this, goes on with the heap, and ends with
// the stack.
struct Arena {
  uint64_t obeyed;  // The latest command that the vCPU has carried out.
  uint64_t ticks;   // Its clock, which it keeps writing here.
  uint64_t rows;
  uint64_t transactions;
  uint64_t database_bytes;
  char failure[216];  // A vCPU that finds something wrong says so here, and stops for good.
  struct Window windows[WINDOWS];
};

static inline volatile struct Control* control(void) { return (void*)CONTROL_ADDRESS; }

// The calling vCPU's.
static inline volatile struct Arena* arena(void) {
  return (void*)((uintptr_t)__builtin_frame_address(0) & -(uintptr_t)ARENA_BYTES);
}

_Noreturn void fail(const char* what);

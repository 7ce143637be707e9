#pragma once

#include "os/wait.h"
#include "pageferry.h"

namespace pageferry::qemu {

// Names a part of the library's callback that this thread is in, for `pageferry explain`.
inline void note_step(pageferry_step step, Instant from, Instant until = now()) {
  pageferry_note_step(step, from.time_since_epoch() / 1ns, until.time_since_epoch() / 1ns);
}

// Returns what `work` does, and names the time that it took.
auto as_step(pageferry_step step, auto work) {
  const Instant began = now();
  auto result = work();
  note_step(step, began);
  return result;
}

}  // namespace pageferry::qemu

// As much of a kernel as it takes to sleep. Without it, vCPUs that wait would take the cores from
// those that work, and from the mover.
#pragma once

#include <stdbool.h>
#include <stdint.h>

// Halts the vCPU for up to `ns`, unless control()->news differs from `news`. It may return early.
void nap(uint64_t ns, uint64_t news);

// Changes control()->news, and ends every other vCPU's nap.
void wake_all(void);

// Whether the VM has been paused since it booted, which here means that it has moved. KVM tells
// the first vCPU, so the answer changes only once that one has run again.
bool has_moved(void);

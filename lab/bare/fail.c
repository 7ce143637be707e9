#include <stddef.h>

#include "board.h"

// A vCPU that finds something wrong says so in its arena, and stops for good.
void fail(const char* what) {
  volatile char* failure = arena()->failure;
  size_t length = 0;
  while (what[length] && length < sizeof arena()->failure - 1) ++length;
  // Backwards, so that the harness sees all of it or nothing.
  while (length--) failure[length] = what[length];
  for (;;) __builtin_ia32_pause();
}

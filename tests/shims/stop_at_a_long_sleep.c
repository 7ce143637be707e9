/* Stops a VMM in the place of a sleep of 3 s or more, so that a test decides when that is over. */
#include <errno.h>
#include <signal.h>
#include <time.h>

int nanosleep(const struct timespec* length, struct timespec* left) {
  if (length->tv_sec >= 3) return raise(SIGSTOP);
  const int error = clock_nanosleep(CLOCK_MONOTONIC, 0, length, left);
  if (error != 0) errno = error;
  return error != 0 ? -1 : 0;
}

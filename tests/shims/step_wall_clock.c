// Preloaded into a daemon, this is a wall clock that is ahead by as many seconds as the link
// $STEPPED_CLOCK names, which may change. time() stays true, so that certificates stay valid.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static long real_syscall(long number, long a, long b, long c, long d, long e, long f) {
  static long (*real)(long, ...);
  if (real == NULL) real = dlsym(RTLD_NEXT, "syscall");
  return real(number, a, b, c, d, e, f);
}

static long step(void) {
  const char* link = getenv("STEPPED_CLOCK");
  char seconds[32] = "";
  int error = errno;
  if (link != NULL) real_syscall(SYS_readlink, (long)link, (long)seconds, 31, 0, 0, 0);
  errno = error;
  return atol(seconds);
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  int result = real_syscall(SYS_clock_gettime, clock, (long)time, 0, 0, 0, 0);
  if (clock == CLOCK_REALTIME) time->tv_sec += step();
  return result;
}

int gettimeofday(struct timeval* time, void* zone) {
  struct timespec fine;
  clock_gettime(CLOCK_REALTIME, &fine);
  TIMESPEC_TO_TIMEVAL(time, &fine);
  return 0;
}

// As in the kernel, a wait until a time of the wall clock ends when that clock shows it.
long syscall(long number, ...) {
  long a[6];
  va_list list;
  va_start(list, number);
  for (int i = 0; i < 6; ++i) a[i] = va_arg(list, long);
  va_end(list);
  if (number != SYS_futex || (a[1] & FUTEX_CLOCK_REALTIME) == 0 || a[3] == 0)
    return real_syscall(number, a[0], a[1], a[2], a[3], a[4], a[5]);
  for (;;) {
    long before = step();
    struct timespec until = *(struct timespec*)a[3];
    until.tv_sec -= until.tv_sec > before ? before : 0;
    long result = real_syscall(number, a[0], a[1], a[2], (long)&until, a[4], a[5]);
    if (result == 0 || errno != ETIMEDOUT || step() == before) return result;
  }
}

// Preloaded into an agent, this makes two of three looks at a file's lock come at once, as those do
// that jump a long queue. The third waits.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/syscall.h>

long syscall(long call, long a, long b, long c, long d, long e, long f) {
  static long (*real)(long, ...);
  static int looks;
  static const long wait[] = {0, 30000000};
  if (!real) real = dlsym(RTLD_NEXT, "syscall");
  if (call == SYS_lseek && ++looks % 3 == 0) real(SYS_nanosleep, wait, 0);
  return real(call, a, b, c, d, e, f);
}

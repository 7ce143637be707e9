// Acts out vm.overcommit_memory=2 for the agent's SIGBUS handler, which calls mmap by syscall():
// private memory is not had on credit. Each refusal is noted in the file $REFUSALS.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

long syscall(long number, ...) {
  long a[6];
  va_list list;
  va_start(list, number);
  for (int i = 0; i < 6; ++i) a[i] = va_arg(list, long);
  va_end(list);

  const long on_credit = MAP_PRIVATE | MAP_FIXED | MAP_NORESERVE;
  if (number == SYS_mmap && (a[3] & on_credit) == on_credit) {
    close(creat(getenv("REFUSALS"), 0600));
    errno = ENOMEM;
    return -1;
  }
  long (*real)(long, ...) = dlsym(RTLD_NEXT, "syscall");
  return real(number, a[0], a[1], a[2], a[3], a[4], a[5]);
}

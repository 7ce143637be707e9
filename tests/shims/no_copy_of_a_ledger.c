// Preloaded, this has an agent run out of descriptors whenever it copies that of a ledger.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static int is_a_ledger(int fd) {
  char link[32], file[64] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return readlink(link, file, sizeof file - 1) > 0 && strstr(file, "pageferry-ledger") != NULL;
}

int fcntl(int fd, int command, ...) {
  va_list arguments;
  va_start(arguments, command);
  void* argument = va_arg(arguments, void*);
  va_end(arguments);

  if (command == F_DUPFD_CLOEXEC && is_a_ledger(fd)) {
    errno = EMFILE;
    return -1;
  }
  int (*next)(int, int, ...) = dlsym(RTLD_NEXT, "fcntl");
  return next(fd, command, argument);
}

int fcntl64(int fd, int command, ...) __attribute__((alias("fcntl")));

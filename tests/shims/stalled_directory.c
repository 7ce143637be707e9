/* While the file $STALL_WHILE exists, calls on the folder $PAGEFERRY_FENCE hang, as on CephFS. With
 * $STALL set to "server", all opens and locks do. With "making", only the making of a file does, as
 * when a dead client holds the folder. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static void hang_at(const char* path, int makes_file) {
  if (strstr(path, getenv("PAGEFERRY_FENCE")) != path) return;
  if (!makes_file && strcmp(getenv("STALL"), "server") != 0) return;
  while (access(getenv("STALL_WHILE"), F_OK) == 0) usleep(10000);
}

int open(const char* path, int flags, ...) {
  va_list more;
  va_start(more, flags);
  int mode = va_arg(more, int);
  va_end(more);
  hang_at(path, flags & O_CREAT);
  return REAL(open)(path, flags, mode);
}

int fcntl(int fd, int command, ...) {
  va_list more;
  va_start(more, command);
  void* argument = va_arg(more, void*);
  va_end(more);
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (command == F_OFD_SETLK && readlink(link, path, sizeof path - 1) > 0) hang_at(path, 0);
  return REAL(fcntl)(fd, command, argument);
}

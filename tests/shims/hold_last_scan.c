// Preloaded into an agent, this holds its last scans for written pages while the file named by
// $HOLD_LAST_SCAN exists. It writes a byte to that file when it does.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <unistd.h>

static const uint32_t kPagemapScan = 0xc0606610;
// Of the request's flags, a last scan sets only this one. Those of precopy also protect pages.
static const uint64_t kOnlyIfTracked = 2;

static void hold(const char* file) {
  int fd = open(file, O_WRONLY | O_CLOEXEC);
  if (fd < 0) return;
  if (write(fd, "!", 1) != 1) abort();
  close(fd);
  while (access(file, F_OK) == 0) usleep(1000);
}

int ioctl(int fd, unsigned long request, ...) {
  va_list arguments;
  va_start(arguments, request);
  uint64_t* argument = va_arg(arguments, uint64_t*);
  va_end(arguments);

  if ((uint32_t)request == kPagemapScan && argument[1] == kOnlyIfTracked) {
    hold(getenv("HOLD_LAST_SCAN"));
  }
  int (*next)(int, unsigned long, ...) = dlsym(RTLD_NEXT, "ioctl");
  return next(fd, request, argument);
}

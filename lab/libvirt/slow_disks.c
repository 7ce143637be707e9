// Preloaded into a QEMU, under any mover. Each call that a network file system would pass to its
// server takes $DISK_DELAY_US longer, if the file's name begins with "disk-". A stat() is taken to
// be answered from the client's cache, unless it forces a question.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/xattr.h>
#include <unistd.h>

enum { kDescriptors = 1 << 16 };

static _Atomic char is_disk[kDescriptors];

static int is_slow(int fd) { return fd >= 0 && fd < kDescriptors && is_disk[fd]; }

static void ask_server(int is_needed) {
  const int error = errno;
  if (is_needed) usleep(atoi(getenv("DISK_DELAY_US")));
  errno = error;
}

static int note(int fd, int slow) {
  if (fd >= 0 && fd < kDescriptors) is_disk[fd] = (char)slow;
  return fd;
}

#define NEXT(name)               \
  static __typeof__(&name) next; \
  if (!next) next = (__typeof__(&name))dlsym(RTLD_NEXT, #name)

#define OPEN(name)                                   \
  int name(const char* path, int flags, ...) {       \
    NEXT(name);                                      \
    va_list more;                                    \
    va_start(more, flags);                           \
    const int mode = va_arg(more, int);              \
    va_end(more);                                    \
    const int slow = strstr(path, "/disk-") != NULL; \
    ask_server(slow);                                \
    return note(next(path, flags, mode), slow);      \
  }

#define FCNTL(name)                                                                           \
  int name(int fd, int command, ...) {                                                        \
    NEXT(name);                                                                               \
    va_list more;                                                                             \
    va_start(more, command);                                                                  \
    void* argument = va_arg(more, void*);                                                     \
    va_end(more);                                                                             \
    const int locks = command == F_OFD_SETLK || command == F_OFD_GETLK || command == F_GETLK; \
    ask_server(locks&& is_slow(fd));                                                          \
    const int result = next(fd, command, argument);                                           \
    return command == F_DUPFD_CLOEXEC ? note(result, is_slow(fd) ? 2 : 0) : result;           \
  }

#define SLOW(type, name, parameters, arguments) \
  type name parameters {                        \
    NEXT(name);                                 \
    ask_server(is_slow(fd));                    \
    return next arguments;                      \
  }

OPEN(open)
OPEN(open64)
FCNTL(fcntl)
FCNTL(fcntl64)
SLOW(int, fsync, (int fd), (fd))
SLOW(int, fdatasync, (int fd), (fd))
SLOW(ssize_t, pread, (int fd, void* to, size_t size, off_t at), (fd, to, size, at))
SLOW(ssize_t, pread64, (int fd, void* to, size_t size, off_t at), (fd, to, size, at))
SLOW(ssize_t, pwrite64, (int fd, const void* from, size_t size, off_t at), (fd, from, size, at))
SLOW(ssize_t, preadv64, (int fd, const struct iovec* to, int count, off_t at), (fd, to, count, at))
SLOW(ssize_t, fgetxattr, (int fd, const char* name, void* to, size_t size), (fd, name, to, size))
SLOW(int, fsetxattr, (int fd, const char* name, const void* from, size_t size, int flags),
     (fd, name, from, size, flags))

int statx(int fd, const char* path, int flags, unsigned mask, struct statx* about) {
  NEXT(statx);
  ask_server(is_slow(fd) && (flags & AT_STATX_FORCE_SYNC) != 0);
  return next(fd, path, flags, mask, about);
}

// The server hears only of the last close of an open file, and not of a copy's.
int close(int fd) {
  NEXT(close);
  ask_server(is_slow(fd) && is_disk[fd] == 1);
  note(fd, 0);
  return next(fd);
}

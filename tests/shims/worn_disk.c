// Each read of the file $WORN takes $WORN_MS, and its byte $WORN_AT cannot be read at all.

#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread(int fd, void* data, size_t size, off_t at) {
  struct stat file, worn;
  if (fstat(fd, &file) == 0 && stat(getenv("WORN"), &worn) == 0 && file.st_dev == worn.st_dev &&
      file.st_ino == worn.st_ino) {
    usleep(1000 * atoi(getenv("WORN_MS")));
    off_t bad = atol(getenv("WORN_AT"));
    if (at <= bad && bad < at + (off_t)size) return errno = EIO, -1;
  }
  return syscall(SYS_pread64, fd, data, size, at);
}

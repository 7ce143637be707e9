// Preloaded: the file $FILL, if it exists, gets all its pages just before each fstatfs() of its
// file system.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <unistd.h>

int fstatfs(int fd, struct statfs* into) {
  struct stat asked, filled;
  if (fstat(fd, &asked) == 0 && stat(getenv("FILL"), &filled) == 0 &&
      asked.st_dev == filled.st_dev) {
    int file = open(getenv("FILL"), O_RDWR | O_CLOEXEC);
    posix_fallocate(file, 0, filled.st_size);
    close(file);
  }
  return (int)syscall(SYS_fstatfs, fd, into);
}

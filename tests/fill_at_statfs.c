// Preloaded: the file $FILL, if it exists, gets all its pages just before each fstatfs().
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <unistd.h>

int fstatfs(int fd, struct statfs* into) {
  int file = open(getenv("FILL"), O_RDWR | O_CLOEXEC);
  if (file >= 0) {
    posix_fallocate(file, 0, lseek(file, 0, SEEK_END));
    close(file);
  }
  return (int)syscall(SYS_fstatfs, fd, into);
}

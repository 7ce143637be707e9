/* While the file $TOUCH_WHILE exists, $BASE is touched before each read of a sample's size. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread(int fd, void* into, size_t bytes, off_t offset) {
  if (bytes == 64 << 10 && access(getenv("TOUCH_WHILE"), F_OK) == 0) {
    usleep(1000); /* The time of a file moves in ticks. */
    utimensat(AT_FDCWD, getenv("BASE"), NULL, 0);
  }
  return syscall(SYS_pread64, fd, into, bytes, offset);
}

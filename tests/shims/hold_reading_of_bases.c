/* While the file $HOLD_WHILE exists, the adapter's threads that read base images make no way.
 * With $HOLD_SAMPLES, nor do the samples for a description, and with $HOLD_SURVEY nor does any of
 * its reading. */
#define _GNU_SOURCE
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread(int fd, void* into, size_t bytes, off_t offset) {
  char thread[16] = "";
  prctl(PR_GET_NAME, thread);
  int is_held =
      strcmp(thread, "pf-base") == 0 ||
      (getenv("HOLD_SURVEY") != NULL && strcmp(thread, "pf-disks") == 0) ||
      (getenv("HOLD_SAMPLES") != NULL && strcmp(thread, "pf-disks") == 0 && bytes == 64 << 10);
  while (is_held && access(getenv("HOLD_WHILE"), F_OK) == 0) usleep(1000);
  return syscall(SYS_pread64, fd, into, bytes, offset);
}

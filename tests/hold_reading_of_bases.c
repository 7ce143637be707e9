/* While the file $HOLD_WHILE exists, the adapter's threads that read base images make no way. */
#define _GNU_SOURCE
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread(int fd, void* into, size_t bytes, off_t offset) {
  char thread[16] = "";
  prctl(PR_GET_NAME, thread);
  while (strcmp(thread, "pf-base") == 0 && access(getenv("HOLD_WHILE"), F_OK) == 0) usleep(1000);
  return syscall(SYS_pread64, fd, into, bytes, offset);
}

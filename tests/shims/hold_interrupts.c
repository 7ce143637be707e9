// Preloaded into QEMU, this makes the I/O thread "io" late whenever it signals an eventfd, from the
// time that the file $HOLD_INTERRUPTS exists. That is how such a thread interrupts the guest.

#define _GNU_SOURCE
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t write(int fd, const void* bytes, size_t length) {
  char name[16] = "";
  if (length != sizeof(uint64_t) || prctl(PR_GET_NAME, name) != 0 || strcmp(name, "IO io") != 0 ||
      access(getenv("HOLD_INTERRUPTS"), F_OK) != 0) {
    return syscall(SYS_write, fd, bytes, length);
  }
  int same = dup(fd);  // QEMU may give the number to another file meanwhile.
  usleep(50000);
  syscall(SYS_write, same, bytes, length);
  close(same);
  return (ssize_t)length;
}

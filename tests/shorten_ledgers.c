// Makes an agent's ledgers as an older agent did, with no room for the VM's state.
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int ftruncate(int fd, off_t bytes) {
  const off_t room = 8 + (64 << 20);
  char link[32], name[64] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, name, sizeof name - 1) > 0 && strstr(name, "pageferry-ledger") && bytes > room)
    bytes -= room;
  return (int)syscall(SYS_ftruncate, fd, bytes);
}

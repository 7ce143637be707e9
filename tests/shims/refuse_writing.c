// Preloaded into an agent, this refuses to make a mapping of $REFUSED_BYTES writable, as a kernel
// that is short of memory may.

#include <errno.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

int mprotect(void* start, size_t bytes, int access) {
  if ((access & PROT_WRITE) == 0 || bytes != strtoul(getenv("REFUSED_BYTES"), NULL, 10))
    return syscall(SYS_mprotect, start, bytes, access);
  errno = ENOMEM;
  return -1;
}

// Preloaded into an agent, this repeats its mapping of huge pages for as long as the file
// $MAPPING_GATE exists, and writes to that file to say so. It stands for a VMM that attaches until
// it has hit the right moment.

#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/magic.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

void* mmap64(void* at, size_t bytes, int access_, int flags, int fd, off_t offset) {
  struct statfs system;
  if (fd >= 0 && fstatfs(fd, &system) == 0 && system.f_type == HUGETLBFS_MAGIC) {
    int gate = open(getenv("MAPPING_GATE"), O_WRONLY);
    if (gate >= 0 && write(gate, "waits", 5) == 5) {
      while (access(getenv("MAPPING_GATE"), F_OK) == 0) {
        syscall(SYS_munmap, syscall(SYS_mmap, NULL, bytes, access_, flags, fd, offset), bytes);
        usleep(1000);
      }
    }
    if (gate >= 0) close(gate);
  }
  return (void*)syscall(SYS_mmap, at, bytes, access_, flags, fd, offset);
}

// Preloaded into an agent, this keeps it from allocating the last page of a region of $REGION_BYTES
// on huge pages, for as long as the file $HOLD_WHILE exists. If the file is not empty, the
// allocation fails.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

static char* region_end;

void* mmap64(void* at, size_t bytes, int access, int flags, int fd, off_t offset) {
  void* (*next)(void*, size_t, int, int, int, off_t) = dlsym(RTLD_NEXT, "mmap64");
  char* start = next(at, bytes, access, flags, fd, offset);
  // A sanitizer maps its own memory before there is an environment.
  if (fd >= 0 && (access & PROT_WRITE) != 0 && bytes == strtoull(getenv("REGION_BYTES"), NULL, 10))
    __atomic_store_n(&region_end, start + bytes, __ATOMIC_RELAXED);
  return start;
}

// An agent that is built with a sanitizer calls this one.
void* mmap(void* at, size_t bytes, int access, int flags, int fd, off_t offset) {
  return mmap64(at, bytes, access, flags, fd, offset);
}

int madvise(void* start, size_t bytes, int advice) {
  int is_held = advice == MADV_POPULATE_WRITE &&
                (char*)start + bytes == __atomic_load_n(&region_end, __ATOMIC_RELAXED);
  for (struct stat file; is_held && stat(getenv("HOLD_WHILE"), &file) == 0; usleep(1000)) {
    if (file.st_size == 0) continue;
    errno = ENOMEM;
    return -1;
  }
  int (*next)(void*, size_t, int) = dlsym(RTLD_NEXT, "madvise");
  return next(start, bytes, advice);
}

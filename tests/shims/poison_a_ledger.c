// Preloaded into an agent, this acts out a memory error in a ledger of $POISON_BYTES or more. Once
// the file $POISON_WHEN exists, a touch of its page number $POISON_PAGE raises the kernel's signal
// for a poisoned page, and reading that page from the file fails.

#define _GNU_SOURCE
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kPage = 4096 };

static off_t bad_offset(void) { return atol(getenv("POISON_PAGE")) * kPage; }
static int has_struck(void) { return access(getenv("POISON_WHEN"), F_OK) == 0; }

static int is_meant(int fd) {
  char path[32], name[128] = "";
  struct stat file;
  snprintf(path, sizeof path, "/proc/self/fd/%d", fd);
  return readlink(path, name, sizeof name - 1) > 0 && strstr(name, "pageferry-ledger") != NULL &&
         fstat(fd, &file) == 0 && file.st_size >= atol(getenv("POISON_BYTES"));
}

static void on_touch(int number, siginfo_t* touch, void* context) {
  siginfo_t error = {.si_signo = SIGBUS, .si_code = BUS_MCEERR_AR};
  error.si_addr = touch->si_addr;
  syscall(SYS_rt_tgsigqueueinfo, getpid(), gettid(), SIGBUS, &error);
}

static void* poison(void* page) {
  while (!has_struck()) usleep(1000);
  sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = on_touch, .sa_flags = SA_SIGINFO}, NULL);
  syscall(SYS_mprotect, page, kPage, PROT_NONE);
  return NULL;
}

void* mmap64(void* at, size_t bytes, int access, int flags, int fd, off_t offset) {
  char* start = (char*)syscall(SYS_mmap, at, bytes, access, flags, fd, offset);
  if (start == MAP_FAILED || fd < 0 || offset != 0 || !is_meant(fd)) return start;
  if (has_struck()) {
    poison(start + bad_offset());
    return start;
  }
  pthread_t thread;
  sigset_t all, before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  pthread_create(&thread, NULL, poison, start + bad_offset());
  pthread_sigmask(SIG_SETMASK, &before, NULL);
  return start;
}

// As the kernel does, it reads up to the bad page.
ssize_t pread(int fd, void* into, size_t bytes, off_t offset) {
  off_t bad = bad_offset();
  if (offset < bad + kPage && offset + bytes > bad && has_struck() && is_meant(fd)) {
    if (offset >= bad) return errno = EIO, -1;
    bytes = bad - offset;
  }
  return syscall(SYS_pread64, fd, into, bytes, offset);
}

ssize_t pread64(int fd, void* into, size_t bytes, off_t offset) __attribute__((alias("pread")));

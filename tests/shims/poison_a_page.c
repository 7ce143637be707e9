// Preloaded into an agent, this acts out a memory error. Once the file $POISON_WHEN exists, a touch
// of the last 2 MiB of any shared mapping of $POISON_BYTES raises SIGBUS with the code $POISON_CODE
// in the thread that made it. The kernel's code for a poisoned page is BUS_MCEERR_AR.

#define _GNU_SOURCE
#include <errno.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kPageShift = 21, kPage = 1 << kPageShift };

static _Atomic int was_touched;  // What the agent then maps in its place is sound.

static void on_touch(int number, siginfo_t* touch, void* context) {
  was_touched = 1;
  siginfo_t error = {.si_signo = SIGBUS, .si_code = atoi(getenv("POISON_CODE"))};
  error.si_addr = touch->si_addr;
  error.si_addr_lsb = kPageShift;
  syscall(SYS_rt_tgsigqueueinfo, getpid(), gettid(), SIGBUS, &error);
}

static void* poison(void* page) {
  while (access(getenv("POISON_WHEN"), F_OK) != 0) usleep(1000);
  sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = on_touch, .sa_flags = SA_SIGINFO}, NULL);
  syscall(SYS_mprotect, page, kPage, PROT_NONE);
  return NULL;
}

static void watch(void* start, size_t bytes) {
  if (bytes != strtoul(getenv("POISON_BYTES"), NULL, 10)) return;
  char* page = (char*)start + bytes - kPage;
  pthread_t thread;
  sigset_t all, before;
  sigfillset(&all);
  if (access(getenv("POISON_WHEN"), F_OK) == 0) {
    poison(page);
  } else {
    pthread_sigmask(SIG_SETMASK, &all, &before);
    pthread_create(&thread, NULL, poison, page);
    pthread_sigmask(SIG_SETMASK, &before, NULL);
  }
}

// The agent makes the mapping of a VM read-only just after it has made it, unless the VM is to
// arrive. $POISON_ARRIVING chooses such a one.
int mprotect(void* start, size_t bytes, int access_) {
  int result = syscall(SYS_mprotect, start, bytes, access_);
  if (access_ == PROT_READ && getenv("POISON_ARRIVING") == NULL) watch(start, bytes);
  return result;
}

int madvise(void* start, size_t bytes, int advice) {
  int result = syscall(SYS_madvise, start, bytes, advice);
  if (advice == MADV_DONTDUMP && getenv("POISON_ARRIVING") != NULL && !was_touched)
    watch(start, bytes);
  return result;
}

// Reading such a page from its file fails too. Only the VM's file has that size.
ssize_t pread(int fd, void* into, size_t bytes, off_t offset) {
  struct stat file;
  off_t size = atol(getenv("POISON_BYTES"));
  if (fstat(fd, &file) == 0 && file.st_size == size && offset + bytes > size - kPage &&
      access(getenv("POISON_WHEN"), F_OK) == 0) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, fd, into, bytes, offset);
}

ssize_t pread64(int fd, void* into, size_t bytes, off_t offset) __attribute__((alias("pread")));

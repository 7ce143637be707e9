// Preloaded into an agent, this holds one of its threads for as long as a file exists, and writes
// "held" into that file. $HOLD_DETACH_WHILE holds the thread that has just read a VMM's Detach,
// $HOLD_LEDGER_WHILE the one that makes the ledger of a new migration, and $HOLD_ENDED_WHILE the
// one that clears up after a migration has ended.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

// As in docs/formats.md.
enum { kHeaderBytes = 8, kKindAt = 6, kDetach = 11 };

static void hold_while(const char* variable) {
  const char* file = getenv(variable);
  int fd = file == NULL ? -1 : open(file, O_WRONLY | O_CLOEXEC);
  if (fd < 0) return;
  write(fd, "held", 4);
  close(fd);
  while (access(file, F_OK) == 0) usleep(10000);
}

ssize_t recvmsg(int socket, struct msghdr* message, int flags) {
  ssize_t (*next)(int, struct msghdr*, int) = dlsym(RTLD_NEXT, "recvmsg");
  ssize_t length = next(socket, message, flags);
  if (length < kHeaderBytes || message->msg_iovlen == 0) return length;
  if (message->msg_iov[0].iov_len < kHeaderBytes) return length;
  const char* bytes = message->msg_iov[0].iov_base;
  if (memcmp(bytes, "PFVM", 4) == 0 && bytes[kKindAt] == kDetach) hold_while("HOLD_DETACH_WHILE");
  return length;
}

int memfd_create(const char* name, unsigned flags) {
  if (strstr(name, "ledger") != NULL) hold_while("HOLD_LEDGER_WHILE");
  int (*next)(const char*, unsigned) = dlsym(RTLD_NEXT, "memfd_create");
  return next(name, flags);
}

int unlink(const char* path) {
  if (strstr(path, ".booted") != NULL) hold_while("HOLD_ENDED_WHILE");
  int (*next)(const char*) = dlsym(RTLD_NEXT, "unlink");
  return next(path);
}

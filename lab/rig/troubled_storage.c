/* While the file $TROUBLE_WHILE exists, the folder $STORAGE is as $TROUBLE says: "full",
 * "read-only", "failing", "without locks", "hanging", "frozen", where only writes hang, or "slow to
 * flush". A call that hangs or finds no locks makes the file $TROUBLE_WHILE.met. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/xattr.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static int is_stored(const char* path) { return strstr(path, getenv("STORAGE")) == path; }

static int is_open_there(int fd) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return readlink(link, path, sizeof path - 1) > 0 && is_stored(path);
}

static int is(const char* trouble, int error) {
  if (strcmp(getenv("TROUBLE"), trouble) != 0 || access(getenv("TROUBLE_WHILE"), F_OK) != 0)
    return 0;
  errno = error;
  return 1;
}

static void note_meeting(void) {
  char met[4096];
  snprintf(met, sizeof met, "%s.met", getenv("TROUBLE_WHILE"));
  close(creat(met, 0644));
}

static void hang_while(const char* trouble) {
  for (; is(trouble, 0); usleep(10000)) note_meeting();
}

static int cannot_read(void) {
  hang_while("hanging");
  return is("failing", EIO);
}

static int cannot_write(void) {
  hang_while("frozen");
  return cannot_read() || is("full", ENOSPC) || is("read-only", EROFS);
}

int open(const char* path, int flags, ...) {
  va_list more;
  va_start(more, flags);
  int mode = va_arg(more, int);
  va_end(more);
  if (is_stored(path) && (flags & O_ACCMODE) != O_RDONLY && is("read-only", EROFS)) return -1;
  return REAL(open)(path, flags, mode);
}

int fcntl(int fd, int command, ...) {
  va_list more;
  va_start(more, command);
  void* argument = va_arg(more, void*);
  va_end(more);
  if (command == F_OFD_SETLK && is_open_there(fd) && is("without locks", ENOLCK)) {
    note_meeting();
    errno = ENOLCK;
    return -1;
  }
  return REAL(fcntl)(fd, command, argument);
}

ssize_t pread(int fd, void* data, size_t size, off_t at) {
  return is_open_there(fd) && cannot_read() ? -1 : REAL(pread)(fd, data, size, at);
}

ssize_t pwrite(int fd, const void* data, size_t size, off_t at) {
  return is_open_there(fd) && cannot_write() ? -1 : REAL(pwrite)(fd, data, size, at);
}

int fsync(int fd) {
  if (is_open_there(fd)) hang_while("slow to flush");
  return REAL(fsync)(fd);
}

ssize_t fgetxattr(int fd, const char* name, void* data, size_t size) {
  return is_open_there(fd) && cannot_read() ? -1 : REAL(fgetxattr)(fd, name, data, size);
}

int fsetxattr(int fd, const char* name, const void* data, size_t size, int flags) {
  return is_open_there(fd) && cannot_write() ? -1 : REAL(fsetxattr)(fd, name, data, size, flags);
}

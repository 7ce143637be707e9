// Preloaded into QEMU, this holds two threads while they do not have the big lock: the adapter's as
// it is about to take it, and the main one whenever it has waited for a vCPU. Each connects to a
// socket in the folder $HOLD_LOADVM, if that is there, and waits until it hangs up.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

typedef void (*Lock)(void* mutex, const char* file, int line);
typedef void (*Wait)(void* condition, void* mutex, const char* file, int line);

static Lock take, give;
static Wait await;

static int call(const char* name) {
  struct sockaddr_un address = {.sun_family = AF_UNIX};
  snprintf(address.sun_path, sizeof address.sun_path, "%s/%s", getenv("HOLD_LOADVM"), name);
  int fd = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (connect(fd, (struct sockaddr*)&address, sizeof address) == 0) return fd;
  close(fd);
  return -1;
}

static void await_hang_up(int fd) {
  if (fd < 0) return;
  recv(fd, &(char){0}, 1, 0);
  close(fd);
}

static void hold_and_take(void* mutex, const char* file, int line) {
  if (strstr(file, "vmm/qemu/") != NULL) await_hang_up(call("adapter"));
  take(mutex, file, line);
}

static void await_and_hold(void* condition, void* mutex, const char* file, int line) {
  await(condition, mutex, file, line);
  int fd = gettid() == getpid() && strstr(file, "-common.c") != NULL ? call("main") : -1;
  if (fd < 0) return;
  give(mutex, file, line);
  await_hang_up(fd);
  take(mutex, file, line);
}

__attribute__((constructor)) static void install(void) {
  Lock* lock = dlsym(RTLD_DEFAULT, "bql_mutex_lock_func");
  if (lock == NULL) lock = dlsym(RTLD_DEFAULT, "qemu_bql_mutex_lock_func");
  if (lock == NULL) return;  // This is `pageferry run`, which has yet to become QEMU.
  Wait* wait = dlsym(RTLD_DEFAULT, "qemu_cond_wait_func");
  give = (Lock)dlsym(RTLD_DEFAULT, "qemu_mutex_unlock_impl");
  take = *lock;
  await = *wait;
  *lock = hold_and_take;
  *wait = await_and_hold;
}

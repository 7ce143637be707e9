// Preloaded into QEMU, this holds a migration's thread each time that it is about to take the big
// lock. The thread connects to the socket at $HOLD_QEMUS_MIGRATION, and waits until that hangs up.
// With $HOLD_QEMUS_MIGRATION_IN_RAM, the thread waits at the locks of migration/ram.c instead.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

typedef void (*Lock)(void* mutex, const char* file, int line);

static Lock take;
static const char* place = "migration/migration.c";

static void hold_and_take(void* mutex, const char* file, int line) {
  if (gettid() != getpid() && strstr(file, place) != NULL) {
    struct sockaddr_un address = {.sun_family = AF_UNIX};
    strncpy(address.sun_path, getenv("HOLD_QEMUS_MIGRATION"), sizeof address.sun_path - 1);
    int fd = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
    if (connect(fd, (struct sockaddr*)&address, sizeof address) == 0) recv(fd, &(char){0}, 1, 0);
    close(fd);
  }
  take(mutex, file, line);
}

__attribute__((constructor)) static void install(void) {
  Lock* hook = dlsym(RTLD_DEFAULT, "bql_mutex_lock_func");
  if (hook == NULL) hook = dlsym(RTLD_DEFAULT, "qemu_bql_mutex_lock_func");
  if (getenv("HOLD_QEMUS_MIGRATION_IN_RAM") != NULL) {
    hook = dlsym(RTLD_DEFAULT, "qemu_mutex_lock_func");
    place = "migration/ram.c";
  }
  if (hook == NULL) return;  // This is `pageferry run`, which has yet to become QEMU.
  take = *hook;
  *hook = hold_and_take;
}

// usage: locking_vmm SOCKET boot|incoming IMAGE BYTES
// A VMM with no vCPUs that locks the first BYTES of its image, or with 0 all of it, while its VM
// runs. It waits for that lock if $WAITS_FOR_LOCK is set, and locks as lockf() does if $USES_LOCKF
// is. Its `resume` waits while the file $HELD_WHILE exists. Any line of input has it detach
// the VM, and live on. With $NEVER_RUNS it promises to tell of a run, and has none.

#define _GNU_SOURCE
#include <fcntl.h>
#include <pageferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { kBytes = 1 << 20 };
static const char* paths[2];
static int image;
static off_t locked_bytes;

static void say(const char* event) { dprintf(1, "{\"event\":\"%s\"}\n", event); }
static int set_lock(short type) {
  int command = getenv("USES_LOCKF") != NULL ? F_SETLK : F_OFD_SETLK;
  return fcntl(image, getenv("WAITS_FOR_LOCK") != NULL ? F_OFD_SETLKW : command,
               &(struct flock){.l_type = type, .l_len = locked_bytes});
}
static int on_pause(void* context) { return set_lock(F_UNLCK); }
static int on_save(void* context, pageferry_state* state) { return 0; }
static int on_load(void* context, const void* state, size_t bytes) { return 0; }
static int on_resume(void* context) {
  if (getenv("HELD_WHILE") != NULL) {
    say("held");
    while (access(getenv("HELD_WHILE"), F_OK) == 0) usleep(10000);
  }
  int status = set_lock(F_WRLCK);
  say(status == 0 ? "resumed" : "locked out");
  return status;
}
static void on_ended(void* context, pageferry_ending ending) { say("ended"); }
static const char* const* list_disks(void* context) { return paths; }

int main(int count, char** words) {
  int incoming = strcmp(words[2], "incoming") == 0, fd = memfd_create("guest", 0);
  paths[0] = words[3];
  image = open(paths[0], O_RDWR);
  locked_bytes = atol(words[4]);
  if (ftruncate(fd, kBytes) != 0 || (!incoming && set_lock(F_WRLCK) != 0)) return 1;
  char* memory = mmap(NULL, kBytes, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  pageferry_region region = {memory, kBytes, fd, 0};
  pageferry_options options = {.size = sizeof options,
                               .socket = words[1],
                               .name = "small",
                               .regions = &region,
                               .region_count = 1,
                               .flags = incoming,
                               .callbacks = {on_pause, on_save, on_load, on_resume, on_ended},
                               .disks = list_disks};
  if (getenv("NEVER_RUNS") != NULL) options.flags |= PAGEFERRY_TELLS_OF_RUN;
  pageferry_vm* vm = pageferry_attach(&options);
  if (vm == NULL) return 2;
  say("ready");
  for (char line[99]; fgets(line, sizeof line, stdin) != NULL; say("ok")) pageferry_detach(vm);
}

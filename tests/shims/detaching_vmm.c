// usage: detaching_vmm SOCKET boot|incoming
// A VMM of 4 MiB with no vCPUs. An input line with "power_off" or "power_on" notes that, and one
// with "exit" ends it. One with "attach_again" detaches and attaches, and is answered with the
// `refusal`, if there is one. After one with "off_in_pause" it is shut down as it is paused. After
// "off_in_resume" the pause fails, and it is shut down as it is resumed. One with "detach" only
// detaches. After "fail_to_resume" it does that, and with "start" its user starts the VM.

#define _GNU_SOURCE
#include <pageferry.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { kBytes = 4 << 20 };

static pageferry_vm* vm;
static _Atomic int off_in_pause, off_in_resume, fails_to_resume;

static void shut_down_if(int is_due) {
  if (!is_due) return;
  pageferry_note_shutdown(vm, 1);
  _exit(0);
}

static int on_pause(void* context) {
  shut_down_if(off_in_pause);
  return off_in_resume;
}
static int on_resume(void* context) {
  shut_down_if(off_in_resume);
  return fails_to_resume;
}
static int on_save(void* context, pageferry_state* state) { return 0; }
static int on_load(void* context, const void* state, size_t bytes) {
  dprintf(1, "{\"event\":\"loaded\"}\n");
  return 0;
}
static void on_ended(void* context, pageferry_ending ending) {}

int main(int count, char** words) {
  int incoming = strcmp(words[2], "incoming") == 0, fd = memfd_create("guest", 0);
  if (ftruncate(fd, kBytes) != 0) return 1;
  char* memory = mmap(NULL, kBytes, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  if (!incoming) memset(memory, 1, kBytes);
  pageferry_region region = {memory, kBytes, fd, 0};
  pageferry_options options = {.size = sizeof options,
                               .socket = words[1],
                               .name = "small",
                               .regions = &region,
                               .region_count = 1,
                               .flags = incoming | PAGEFERRY_TRACKED_WRITES,
                               .callbacks = {on_pause, on_save, on_load, on_resume, on_ended}};
  vm = pageferry_attach(&options);
  if (vm == NULL) return 1;
  dprintf(1, "{\"event\":\"ready\"}\n");
  for (char line[99]; fgets(line, sizeof line, stdin) != NULL;) {
    if (strstr(line, "power_off")) pageferry_note_shutdown(vm, 1);
    if (strstr(line, "power_on")) pageferry_note_shutdown(vm, 0);
    if (strstr(line, "off_in_pause")) off_in_pause = 1;
    if (strstr(line, "off_in_resume")) off_in_resume = 1;
    if (strstr(line, "fail_to_resume")) fails_to_resume = 1;
    if (strstr(line, "start")) pageferry_note_running(vm, 1);
    if (strstr(line, "detach")) pageferry_detach(vm);
    if (strstr(line, "attach_again")) {
      pageferry_detach(vm);
      vm = pageferry_attach(&options);
    }
    dprintf(1, "{\"event\":\"ok\",\"refusal\":\"%s\"}\n", vm ? "" : pageferry_last_error());
    if (strstr(line, "exit")) return 0;
  }
}

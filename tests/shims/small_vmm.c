// usage: small_vmm SOCKET boot|incoming [touch|drop]
// A VMM of 16 MiB on small pages, with no vCPUs. Each line of its input asks how many reads it has
// done. With `touch`, its `resume` reads a page, as one that restarts a virtio device does. With
// `drop`, a thread then keeps reading a page while another drops its mapping with MADV_DONTNEED.

#define _GNU_SOURCE
#include <pageferry.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { kMiB = 1 << 20, kBytes = 16 * kMiB };
static volatile char* memory;
static const char* mode = "";
static atomic_long reads;

static void say(const char* event) {
  dprintf(1, "{\"event\":\"%s\",\"reads\":%ld}\n", event, reads);
}
static void* keep_reading(void* unused) {
  for (;; ++reads) (void)memory[8 * kMiB];
}
static void* keep_dropping(void* unused) {
  for (;;) madvise((char*)memory + 6 * kMiB, 6 * kMiB, MADV_DONTNEED);
}
static int on_pause(void* context) { return 0; }
static int on_save(void* context, pageferry_state* state) { return 0; }
static int on_load(void* context, const void* state, size_t bytes) { return 0; }
static int on_resume(void* context) {
  pthread_t thread;
  if (strcmp(mode, "touch") == 0) (void)memory[8 * kMiB];
  if (strcmp(mode, "drop") == 0) pthread_create(&thread, NULL, keep_reading, NULL);
  if (strcmp(mode, "drop") == 0) pthread_create(&thread, NULL, keep_dropping, NULL);
  say("resumed");
  return 0;
}
static void on_ended(void* context, pageferry_ending ending) { say("ended"); }

int main(int count, char** words) {
  int incoming = strcmp(words[2], "incoming") == 0, fd = memfd_create("guest", 0);
  if (count > 3) mode = words[3];
  if (ftruncate(fd, kBytes) != 0) return 1;
  memory = mmap(NULL, kBytes, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  if (!incoming) memset((char*)memory, 1, kBytes);
  pageferry_region region = {(char*)memory, kBytes, fd, 0};
  pageferry_options options = {sizeof options,
                               words[1],
                               "small",
                               &region,
                               1,
                               incoming | PAGEFERRY_TRACKED_WRITES,
                               {on_pause, on_save, on_load, on_resume, on_ended}};
  if (pageferry_attach(&options) == NULL) return 1;
  say("ready");
  for (char line[99]; fgets(line, sizeof line, stdin) != NULL;) say("report");
}

// usage: named_file_vmm SOCKET NAME FILE boot|incoming
//                       none|lockf|lockf-after|ofd-unlock|part|trunc|zero|tracked|held
//
// A VMM with no vCPUs, whose memory is a named file. Each word holds its own number plus one, and
// each line of input has it count those that do not. The last word says how it locks the file for
// purposes of its own, that it has only a part of it, that it first empties it or zeroes its second
// half, that its writes are tracked, or that its `resume` returns only after the first count.

#define _GNU_SOURCE
#include <fcntl.h>
#include <pageferry.h>
#include <semaphore.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { kBytes = 16 << 20, kWords = kBytes / sizeof(uint64_t) };

static sem_t counted;
static int is_held;

static int say(const char* event) { return dprintf(1, "{\"event\":\"%s\"}\n", event) < 0; }
static int attached(const char* error) {
  return dprintf(1, "{\"event\":\"attached\",\"error\":\"%s\"}\n", error);
}
static int on_pause(void* context) { return 0; }
static int on_save(void* context, pageferry_state* state) { return 0; }
static int on_load(void* context, const void* state, size_t bytes) { return 0; }
static int on_resume(void* context) {
  int failed = say("resumed");
  while (is_held && sem_wait(&counted) != 0) continue;
  return failed;
}
static void on_ended(void* context, pageferry_ending ending) {
  if (ending == PAGEFERRY_MOVED || ending == PAGEFERRY_DISCARDED) _exit(0);
}

int main(int count, char** words) {
  int incoming = strcmp(words[4], "incoming") == 0, fd = open(words[3], O_RDWR | O_CREAT, 0600);
  const char* own = words[5];
  is_held = strcmp(own, "held") == 0;
  sem_init(&counted, 0, 0);
  struct flock all = {.l_type = F_WRLCK};
  if (strcmp(own, "lockf") == 0 && lockf(fd, F_TLOCK, 0) != 0) return attached("its own lock");
  if (strcmp(own, "ofd-unlock") == 0 && fcntl(fd, F_OFD_SETLK, &all) != 0)
    return attached("its own lock");
  if (strcmp(own, "trunc") == 0 && ftruncate(fd, 0) != 0) return 1;
  if (ftruncate(fd, strcmp(own, "part") == 0 ? 2 * kBytes : kBytes) != 0) return 1;
  uint64_t* memory = mmap(NULL, kBytes, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  for (size_t i = 0; !incoming && i < kWords; ++i) memory[i] = i + 1;
  if (strcmp(own, "zero") == 0) memset(memory + kWords / 2, 0, kBytes / 2);
  int flags = incoming | (strcmp(own, "tracked") == 0 ? PAGEFERRY_TRACKED_WRITES : 0);
  pageferry_region region = {memory, kBytes, fd, 0};
  pageferry_options options = {sizeof options,
                               words[1],
                               words[2],
                               &region,
                               1,
                               flags,
                               {on_pause, on_save, on_load, on_resume, on_ended}};
  if (pageferry_attach(&options) == NULL) return attached(pageferry_last_error());
  if (strcmp(own, "lockf-after") == 0 && lockf(fd, F_TLOCK, 0) != 0)
    return attached("its own lock");
  all.l_type = F_UNLCK;
  if (strcmp(own, "ofd-unlock") == 0) fcntl(fd, F_OFD_SETLK, &all);
  attached("");
  for (char line[99]; fgets(line, sizeof line, stdin) != NULL;) {
    size_t wrong = 0;
    for (size_t i = 0; i < kWords; ++i) wrong += memory[i] != i + 1;
    dprintf(1, "{\"event\":\"report\",\"wrong_words\":%zu}\n", wrong);
    sem_post(&counted);
  }
}

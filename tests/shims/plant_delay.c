// Preloaded into an agent, this delays one of its threads once, as soon as the file named by $PLANT
// holds an order such as "hashing sleeps 1000". That is a place, "sleeps" or "spins", and a time in
// milliseconds. It removes the file when it does so.
//
// Another lane would take over the faults of one that is delayed in hashing. So for as long as that
// delay lasts, the other lanes that send are kept from the lock of the migration's core.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <intel-ipsec-mb.h>
#include <linux/userfaultfd.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

static double cpu_ms(void) {
  struct timespec used;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return used.tv_sec * 1e3 + used.tv_nsec / 1e6;
}

static bool holds_other_lanes;

// Of the calling thread, or -1.
static int send_lane(void) {
  char thread[16];
  int lane = -1;
  if (prctl(PR_GET_NAME, thread) == 0) sscanf(thread, "send-%d", &lane);
  return lane;
}

static void pass(const char* place) {
  FILE* file = fopen(getenv("PLANT"), "re");
  if (file == NULL) return;
  char where[16], how[16];
  int ms = 0;
  int words = fscanf(file, "%15s %15s %d", where, how, &ms);
  fclose(file);
  if (words != 3 || strcmp(where, place) != 0 || unlink(getenv("PLANT")) != 0) return;
  __atomic_store_n(&holds_other_lanes, strcmp(place, "hashing") == 0, __ATOMIC_RELAXED);
  if (strcmp(how, "sleeps") == 0) usleep(ms * 1000);
  for (double end = cpu_ms() + ms; strcmp(how, "spins") == 0 && cpu_ms() < end;) continue;
  __atomic_store_n(&holds_other_lanes, false, __ATOMIC_RELAXED);
}

// The agent tries only the lock of a migration's core, which its observer takes fifty times a
// second. Lanes try it before they wait for it.
int pthread_mutex_trylock(pthread_mutex_t* mutex) {
  int (*next)(pthread_mutex_t*) = dlsym(RTLD_NEXT, "pthread_mutex_trylock");
  while (__atomic_load_n(&holds_other_lanes, __ATOMIC_RELAXED) && send_lane() >= 0) usleep(10000);
  int error = next(mutex);
  char thread[16];
  if (error == 0 && prctl(PR_GET_NAME, thread) == 0 && strcmp(thread, "observer") == 0)
    pass("lock");
  return error;
}

int ioctl(int fd, unsigned long request, ...) {
  va_list arguments;
  va_start(arguments, request);
  void* argument = va_arg(arguments, void*);
  va_end(arguments);

  if (request == UFFDIO_CONTINUE) pass("placing");
  int (*next)(int, unsigned long, ...) = dlsym(RTLD_NEXT, "ioctl");
  return next(fd, request, argument);
}

static ghash_t ghash;

static void delayed_ghash(const struct gcm_key_data* key, const void* data, const uint64_t bytes,
                          void* tag, const uint64_t tag_bytes) {
  // Urgent lanes are the first eight. Bulk that is held up would only be taken from its lane.
  int lane = send_lane();
  if (lane >= 0 && lane < 8) pass("hashing");
  __atomic_load_n(&ghash, __ATOMIC_RELAXED)(key, data, bytes, tag, tag_bytes);
}

void init_mb_mgr_auto(IMB_MGR* routines, IMB_ARCH* architecture) {
  void (*next)(IMB_MGR*, IMB_ARCH*) = dlsym(RTLD_NEXT, "init_mb_mgr_auto");
  next(routines, architecture);
  __atomic_store_n(&ghash, routines->ghash, __ATOMIC_RELAXED);
  routines->ghash = delayed_ghash;
}

// Preloaded into `pageferry`, this kills it before change number $KILL_AT to the host.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void step(void) {
  static int steps;
  if (strcmp(program_invocation_short_name, "pageferry") == 0 && steps++ == atoi(getenv("KILL_AT")))
    kill(getpid(), SIGKILL);
}

#define REAL(name) ((__typeof__(name)*)dlsym(RTLD_NEXT, #name))

int rename(const char* from, const char* to) {
  step();
  return REAL(rename)(from, to);
}

int unlink(const char* file) {
  if (access(file, F_OK) == 0) step();
  return REAL(unlink)(file);
}

FILE* popen(const char* command, const char* mode) {
  step();
  return REAL(popen)(command, mode);
}

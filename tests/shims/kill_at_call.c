// Preloaded into an agent, this kills it at one step of making a ledger's annex and its keepers.
// Once the file $KILL_WHEN is there, it counts such calls, and dies before number $KILL_AT.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <signal.h>
#include <spawn.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

static void step(void) {
  static atomic_int steps;
  if (strcmp(program_invocation_short_name, "pf-keeper") == 0) return;
  if (access(getenv("KILL_WHEN"), F_OK) == 0 && steps++ == atoi(getenv("KILL_AT")))
    kill(getpid(), SIGKILL);
}

#define REAL(name) ((__typeof__(name)*)dlsym(RTLD_NEXT, #name))

int memfd_create(const char* name, unsigned flags) {
  step();
  return REAL(memfd_create)(name, flags);
}

int socketpair(int domain, int type, int protocol, int ends[2]) {
  step();
  return REAL(socketpair)(domain, type, protocol, ends);
}

int posix_spawnp(pid_t* pid, const char* program, const posix_spawn_file_actions_t* files,
                 const posix_spawnattr_t* attributes, char* const words[],
                 char* const variables[]) {
  step();
  int error = REAL(posix_spawnp)(pid, program, files, attributes, words, variables);
  step();
  return error;
}

// Preloaded into an agent, this kills it as soon as it has started a process for its launcher. It
// first makes $LAUNCHED a link to the id of that process.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int posix_spawnp(pid_t* pid, const char* program, const posix_spawn_file_actions_t* files,
                 const posix_spawnattr_t* attributes, char* const words[],
                 char* const variables[]) {
  __typeof__(posix_spawnp)* real = dlsym(RTLD_NEXT, "posix_spawnp");
  int error = real(pid, program, files, attributes, words, variables);
  for (; error == 0 && *variables != NULL; ++variables) {
    if (strstr(*variables, "PAGEFERRY_VM=") != *variables) continue;
    char id[16];
    snprintf(id, sizeof id, "%d", *pid);
    if (symlink(id, getenv("LAUNCHED")) == 0) kill(getpid(), SIGKILL);
  }
  return error;
}

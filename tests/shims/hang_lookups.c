// Preloaded into an agent, this is a name server that never answers. A look-up makes the file
// $HANG_LOOKUPS, and then waits for ever.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int hang(void) {
  close(creat(getenv("HANG_LOOKUPS"), 0600));
  for (;;) pause();
}

int gethostbyaddr_r(const void* address, socklen_t size, int family, struct hostent* entry,
                    char* room, size_t room_size, struct hostent** found, int* error) {
  return hang();
}

int getaddrinfo(const char* name, const char* service, const struct addrinfo* hints,
                struct addrinfo** found) {
  if (name != NULL && strcmp(name, "far.invalid") == 0) return hang();
  __typeof__(getaddrinfo)* real = dlsym(RTLD_NEXT, "getaddrinfo");
  return real(name, service, hints, found);
}

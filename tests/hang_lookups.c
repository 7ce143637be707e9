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

int getnameinfo(const struct sockaddr* address, socklen_t size, char* host, socklen_t host_size,
                char* service, socklen_t service_size, int flags) {
  if (flags & NI_NAMEREQD) return hang();
  __typeof__(getnameinfo)* real = dlsym(RTLD_NEXT, "getnameinfo");
  return real(address, size, host, host_size, service, service_size, flags);
}

int getaddrinfo(const char* name, const char* service, const struct addrinfo* hints,
                struct addrinfo** found) {
  if (name != NULL && strcmp(name, "far.invalid") == 0) return hang();
  __typeof__(getaddrinfo)* real = dlsym(RTLD_NEXT, "getaddrinfo");
  return real(name, service, hints, found);
}

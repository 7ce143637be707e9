#pragma once

#include <vector>

#include "agent/config/config.h"
#include "net/listener.h"
#include "os/unix_listener.h"

namespace pageferry {

// Where the agent listens. Under systemd these outlive it, so during a restart callers wait instead
// of being refused, and no other process can take the ports.
struct Sockets {
  // Takes over those of the last agent whose settings are unchanged. Call it once.
  static Result<Sockets> open(const Config& config);
  // Fails if open() would, once the agent that runs has stopped. It does not try the ports.
  static Result<> check(const Config& config);
  // Fails if another program has a port of `next`. Only the agent that runs can tell that, and
  // `present` is what it has started with.
  static Result<> check_ports(const Config::Link& next, const Config::Link& present);

  UnixListener vmms;
  UnixListener api;
  std::vector<Listener> lanes;
};

}  // namespace pageferry

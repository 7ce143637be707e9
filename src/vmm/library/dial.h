#pragma once

#include <span>
#include <string>

#include "os/wait.h"
#include "vmm/protocol.h"

namespace pageferry::vmm {

// Connects to the agent at `path`, attaches, and returns the socket once the agent has admitted
// the VM. It gives up when `stop` rings. The descriptors are all of guest memory, so they go only
// to an agent that runs as root, as this user, or as the owner of the socket's directory.
Result<Fd> dial_agent(const std::string& path, const Attach& attach, std::span<const int> fds,
                      const Doorbell& stop, Instant deadline);

}  // namespace pageferry::vmm

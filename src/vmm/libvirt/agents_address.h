#pragma once

#include <string>

namespace pageferry::libvirt {

// The IP address of "host:port" or "[v6]:port" at which the destination's agent is sought, or ""
// if it has none. QEMU tries each address of a name, so if there are several, this waits for this
// host's agent to find one that answers. Failing that, it is the first.
std::string address_of_agent(const std::string& destination);

}  // namespace pageferry::libvirt

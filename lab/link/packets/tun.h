#pragma once

#include <netinet/in.h>

#include <string>

#include "os/fd.h"

namespace pageferry::link {

// These move the calling thread into the network namespace that a file names, or into a new one.
Result<> enter_network(const std::string& file);
Result<> enter_new_network();

// Makes a non-blocking TUN device in the calling thread's network, with `address` in a /16 and an
// MTU of 1500. It carries Datagrams, and is gone when it is closed.
Result<Fd> open_tun(in_addr address);

}  // namespace pageferry::link

#pragma once

#include <netinet/in.h>

#include <string>
#include <vector>

#include "os/fd.h"

namespace pageferry::link {

// These move the calling thread into the network namespace that a file names, or into a new one.
Result<> enter_network(const std::string& file);
Result<> enter_new_network();

// Makes a TUN device in the calling thread's network, with `address` in a /16 and an MTU of 1500,
// and returns its non-blocking queues. It carries Datagrams, and is gone when they are closed.
// A connection sends on the queue where it last received. Its TCP timestamps are the microseconds
// of CLOCK_MONOTONIC, since the device itself does not say when a packet came.
Result<std::vector<Fd>> open_tun(in_addr address, uint32_t queues);

}  // namespace pageferry::link

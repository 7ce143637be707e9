#pragma once

#include <cstdint>

#include "os/fd.h"

namespace pageferry {

// Makes a non-blocking TCP socket with the options that a lane needs. Closing it sends a reset.
// Connections inherit all of this from the socket that listens for them.
Result<Fd> open_tcp_socket(int family, uint8_t dscp);

// Lets the kernel go on delivering after the socket has been closed.
void close_gracefully(const Fd& socket);

}  // namespace pageferry

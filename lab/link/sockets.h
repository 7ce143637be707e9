#pragma once

#include <netinet/in.h>

#include <string_view>

#include "link/packet.h"
#include "os/fd.h"

// Every socket here is non-blocking, has large buffers, and sends at once.
namespace pageferry::link {

struct Route {
  Channel channel = Channel::kControl;
  sockaddr_in listen{};
  sockaddr_in target{};
};

// "bulk:127.0.0.1:0:127.0.0.1:7421"
Result<Route> parse_route(std::string_view text);

Result<Fd> listen_on(const sockaddr_in& address);
uint16_t port_of(const Fd& listener);

// Starts to connect. Failure to connect may also show later, when the socket is used.
Result<Fd> connect_to(const sockaddr_in& address);

// Makes the closing of this socket send a reset.
void reset_on_close(const Fd& socket);

struct Waiting {
  enum class Kind { kNothing, kBytes, kEnd, kError };

  Kind kind = Kind::kNothing;
  uint64_t bytes = 0;
  Instant since;  // When the kernel received the last of those bytes.
};

// Looks at the next bytes of a socket without taking or copying them. It sees a backlog in steps,
// so that each gets a time of its own. A step is 128 KiB up to 25 Gbit, and as long a time beyond
// that.
Waiting peek(const Fd& socket, Rate rate);

}  // namespace pageferry::link

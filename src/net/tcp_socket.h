#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/units.h"
#include "os/fd.h"

namespace pageferry {

struct TcpOptions {
  uint8_t dscp = 0;
  // The first of these that the host permits is used, and failing that the host's default.
  std::vector<std::string> congestion_control;
  // The connection is never idle for longer than this, and its window should outlast that.
  Duration longest_idle = 200ms;
};

// Makes a non-blocking TCP socket with the options that a lane needs. Closing it sends a reset.
// Connections inherit all of this from the socket that listens for them.
Result<Fd> open_tcp_socket(int family, const TcpOptions& options);

// What the kernel has granted such a socket.
struct TcpGrants {
  std::string congestion_control;
  bool short_timer = false;  // It need not wait 200 ms before it retransmits.
  bool large_buffers = false;

  // Whether it keeps its rate when single packets are lost.
  bool bears_loss() const { return congestion_control.starts_with("bbr"); }
};
TcpGrants read_grants(const Fd& socket);

// The sending half of a connection, as the kernel sees it now.
struct TcpState {
  Duration shortest_round_trip{};
  uint64_t window_bytes = 0;  // The congestion window.
  bool has_unacknowledged = false;
  bool has_unsent = false;
};
TcpState read_state(int socket);

// The most bytes, in whole segments, that the kernel passes down its stack as one packet.
size_t packet_bytes(int socket);

// Sends any acknowledgement that the kernel is delaying.
void acknowledge_now(int socket);

// Lets the kernel go on delivering after the socket has been closed.
void close_gracefully(const Fd& socket);

}  // namespace pageferry

#pragma once

#include <sys/socket.h>

#include <array>

#include "base/units.h"
#include "os/fd.h"

namespace pageferry {

// Tells when a socket's input reached this host, which may be long before a thread got to read it.
class ArrivalClock {
 public:
  // Room for what recvmsg() says of that.
  struct alignas(cmsghdr) Control : std::array<std::byte, CMSG_SPACE(sizeof(timespec))> {};

  // Asks the kernel to stamp the socket's input. Where it does not, the time of reading is told.
  static void enable(const Fd& socket);

  void handle_received(const msghdr& message);
  // All that has been received had arrived by this time.
  Instant arrived_by() const { return arrived_by_; }

 private:
  Instant arrived_by_;
  Duration wall_clock_lead_{};
};

}  // namespace pageferry

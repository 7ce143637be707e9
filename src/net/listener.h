#pragma once

#include <cstdint>

#include "net/endpoint.h"
#include "os/fd.h"

namespace pageferry {

// A listening TCP socket that never blocks.
class Listener {
 public:
  // Its connections mark what they send with `dscp`. Port 0 takes any free port. `inherited`,
  // if there is one, was opened with the same arguments, and is used in place of a new socket.
  static Result<Listener> open(const Endpoint& endpoint, uint8_t dscp, Fd inherited = {});

  // Poll this for POLLIN.
  int fd() const { return fd_.get(); }
  const Endpoint& endpoint() const { return endpoint_; }

  // Returns a connection for Stream::accept(), or an empty Fd when none is waiting. An error means
  // that this host is short of descriptors or memory: fd() stays readable, so wait a while.
  Result<Fd> accept() const;

 private:
  Listener(Fd fd, const Endpoint& endpoint) : fd_(std::move(fd)), endpoint_(endpoint) {}

  Fd fd_;
  Endpoint endpoint_;
};

}  // namespace pageferry

#pragma once

#include "net/endpoint.h"
#include "net/tcp_socket.h"

namespace pageferry {

// A listening TCP socket that never blocks.
class Listener {
 public:
  // Its connections have those `options`. Port 0 takes any free port. `inherited`,
  // if there is one, was opened with the same arguments, and is used in place of a new socket.
  static Result<Listener> open(const Endpoint& endpoint, const TcpOptions& options,
                               Fd inherited = {});
  // Fails unless the address is one of this host. The port is left to whoever has it.
  static Result<> check(const Endpoint& endpoint);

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

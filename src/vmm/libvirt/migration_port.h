#pragma once

#include <poll.h>

#include <optional>
#include <string>

#include "os/fd.h"

// libvirt connects the two QEMUs of a migration by TCP. pageferry writes nothing to that connection
// and reads nothing from it, so that a QEMU without pageferry may be at its other end.
namespace pageferry::libvirt {

// The IP address at the other end, if this is such a connection. It is empty if that has broken.
std::optional<std::string> peer_address(const Fd& socket);
// The IP address of "host:port" or "[v6]:port" that QEMU would try first. Empty if there is none.
std::string first_address_of(const std::string& address);

// The port on which the destination's QEMU would wait for that connection.
class MigrationPort {
 public:
  // `address` is "host:port" or "[v6]:port".
  static Result<MigrationPort> listen(const std::string& address);

  pollfd poll_request() const { return {socket_.get(), POLLIN}; }
  // Call this when that is ready. Returns the connection once the source has sent on it or hung up.
  Fd advance();

  // In place of advance(), for a source that makes several connections. QEMU takes a connection
  // from outside, but no listener. So this listener, with those that wait at it, takes the place of
  // the one that this process has on that port of 127.0.0.1.
  Result<> replace_listener(uint16_t port);

 private:
  explicit MigrationPort(Fd listener) : socket_(std::move(listener)) {}

  Fd socket_;  // The listener, and then the first connection to it.
  bool connected_ = false;
};

}  // namespace pageferry::libvirt

#pragma once

#include <poll.h>

#include <optional>
#include <string>
#include <vector>

#include "os/fd.h"

// libvirt connects the two QEMUs of a migration by TCP. pageferry writes nothing to that connection
// and reads nothing from it, so that a QEMU without pageferry may be at its other end.
namespace pageferry::libvirt {

// The IP address at the other end, if this is such a connection. It is empty if that has broken.
std::optional<std::string> peer_address(const Fd& socket);
// The IP addresses of "host:port" or "[v6]:port", in the order in which QEMU would try them.
std::vector<std::string> addresses_of(const std::string& address);

// The port on which the destination's QEMU would wait for that connection.
class MigrationPort {
 public:
  // `address` is "host:port" or "[v6]:port". Like QEMU, this listens at each address of the host
  // that it can, and fails only if there is none.
  static Result<MigrationPort> listen(const std::string& address);

  pollfd poll_request() const { return {connection_ ? connection_.get() : calls_.get(), POLLIN}; }
  // Call this when that is ready. Returns the connection once the source has sent on it or hung up.
  Fd advance();

  // In place of advance(), for a source that makes several connections. QEMU takes a connection
  // from outside, but no listener. So the listener at which they wait takes the place of
  // the one that this process has on that port of 127.0.0.1.
  Result<> replace_listener(uint16_t port);

 private:
  MigrationPort() = default;

  // The listener at which a connection waits, or -1.
  int called_listener() const;

  std::vector<Fd> listeners_;  // Until the first connection.
  Fd calls_;                   // An epoll set of them.
  Fd connection_;
};

}  // namespace pageferry::libvirt

#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace pageferry {

struct HostPort {
  std::string host;  // A name or an address, without brackets.
  uint16_t port = 0;

  bool operator==(const HostPort&) const = default;
};

// Parses "host", "host:port", "[v6]", "[v6]:port" or a bare IPv6 address.
Result<HostPort> parse_host_port(std::string_view text, uint16_t default_port);

// "host:port" or "[v6]:port".
std::string join_host_port(std::string_view host, uint16_t port);

// An IPv4 or IPv6 address with a port.
class Endpoint {
 public:
  // Takes the first address that `host` has. A name may block in the resolver; an address never
  // does. A name that does not exist is kInvalid, and a resolver that does not answer is kFailed.
  static Result<Endpoint> resolve(const std::string& host, uint16_t port);
  static Result<std::vector<Endpoint>> resolve_all(const std::string& host, uint16_t port);

  // The two ends of a socket.
  static Result<Endpoint> local_of(int socket);
  static Result<Endpoint> peer_of(int socket);

  std::string host() const;  // The address, in digits.
  uint16_t port() const;
  Endpoint with_port(uint16_t port) const;
  std::string to_string() const;  // "10.0.0.1:7420" or "[::1]:7420"

  int family() const { return address_.ss_family; }
  const sockaddr* address() const { return reinterpret_cast<const sockaddr*>(&address_); }
  socklen_t size() const { return size_; }

 private:
  sockaddr_storage address_{};
  socklen_t size_ = sizeof address_;
};

}  // namespace pageferry

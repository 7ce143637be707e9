#include "net/endpoint.h"

#include <netdb.h>
#include <netinet/in.h>

#include <algorithm>
#include <charconv>
#include <cstring>

#include "base/limits.h"
#include "os/fd.h"

namespace pageferry {

Result<HostPort> parse_host_port(std::string_view text, uint16_t default_port) {
  auto invalid = [text] {
    return fail(Error::Kind::kInvalid,
                "'{}' is not an address: write HOST, HOST:PORT or [IPV6]:PORT, with a port from 1 "
                "to 65535",
                text);
  };
  std::string_view host = text;
  std::string_view rest;
  if (text.starts_with('[')) {
    size_t close = text.find(']');
    if (close == text.npos) return invalid();
    host = text.substr(1, close - 1);
    rest = text.substr(close + 1);
  } else if (std::ranges::count(text, ':') == 1) {
    host = text.substr(0, text.find(':'));
    rest = text.substr(host.size());
  }
  auto fits = [](char c) { return c > ' ' && c <= '~' && c != '[' && c != ']' && c != '/'; };
  if (host.empty() || host.size() > kMaxHostBytes || !std::ranges::all_of(host, fits)) {
    return invalid();
  }
  if (rest.empty()) return HostPort{std::string(host), default_port};

  uint16_t port = 0;
  auto [end, error] = std::from_chars(rest.begin() + 1, rest.end(), port);
  if (rest[0] != ':' || error != std::errc() || end != rest.end() || port == 0) return invalid();
  return HostPort{std::string(host), port};
}

std::string join_host_port(std::string_view host, uint16_t port) {
  return host.contains(':') ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

Result<Endpoint> Endpoint::resolve(const std::string& host, uint16_t port) {
  return PF_TRY(resolve_all(host, port)).front();
}

Result<std::vector<Endpoint>> Endpoint::resolve_all(const std::string& host, uint16_t port) {
  addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (int error = ::getaddrinfo(host.c_str(), nullptr, &hints, &found)) {
    bool unknown = error == EAI_NONAME || error == EAI_NODATA;
    return fail(unknown ? Error::Kind::kInvalid : Error::Kind::kFailed,
                "resolving '{}': {}; check the name, or give an address", host,
                ::gai_strerror(error));
  }
  std::vector<Endpoint> all;
  for (const addrinfo* one = found; one != nullptr; one = one->ai_next) {
    Endpoint endpoint;
    endpoint.size_ = one->ai_addrlen;
    std::memcpy(&endpoint.address_, one->ai_addr, one->ai_addrlen);
    if (std::ranges::count(all, endpoint.host(), &Endpoint::host) == 0)
      all.push_back(endpoint.with_port(port));
  }
  ::freeaddrinfo(found);
  return all;
}

Result<Endpoint> Endpoint::local_of(int socket) {
  Endpoint endpoint;
  if (::getsockname(socket, reinterpret_cast<sockaddr*>(&endpoint.address_), &endpoint.size_)) {
    return fail_errno("getting a socket's address");
  }
  return endpoint;
}

Result<Endpoint> Endpoint::peer_of(int socket) {
  Endpoint endpoint;
  if (::getpeername(socket, reinterpret_cast<sockaddr*>(&endpoint.address_), &endpoint.size_)) {
    return fail_errno("getting the peer's address");
  }
  return endpoint;
}

std::string Endpoint::host() const {
  char text[NI_MAXHOST] = "";
  ::getnameinfo(address(), size_, text, sizeof text, nullptr, 0, NI_NUMERICHOST);
  return text;
}

constexpr size_t kPortOffset = offsetof(sockaddr_in, sin_port);
static_assert(kPortOffset == offsetof(sockaddr_in6, sin6_port));

uint16_t Endpoint::port() const {
  in_port_t port = 0;
  std::memcpy(&port, reinterpret_cast<const char*>(&address_) + kPortOffset, sizeof port);
  return ntohs(port);
}

Endpoint Endpoint::with_port(uint16_t port) const {
  Endpoint other = *this;
  in_port_t stored = htons(port);
  std::memcpy(reinterpret_cast<char*>(&other.address_) + kPortOffset, &stored, sizeof stored);
  return other;
}

std::string Endpoint::to_string() const { return join_host_port(host(), port()); }

}  // namespace pageferry

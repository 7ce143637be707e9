#include "vmm/libvirt/migration_port.h"

#include <netdb.h>
#include <netinet/in.h>

#include <array>
#include <memory>

namespace pageferry::libvirt {

std::optional<std::string> peer_address(const Fd& socket) {
  sockaddr_storage peer{};
  socklen_t size = sizeof peer;
  auto* address = reinterpret_cast<sockaddr*>(&peer);
  std::array<char, NI_MAXHOST> host{};
  if (::getpeername(socket.get(), address, &size) != 0 ||
      (peer.ss_family != AF_INET && peer.ss_family != AF_INET6) ||
      ::getnameinfo(address, size, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST) != 0) {
    return {};
  }
  return host.data();
}

Result<MigrationPort> MigrationPort::listen(const std::string& address) {
  size_t colon = address.rfind(':');
  if (colon == std::string::npos) return fail("{} names no port", address);
  std::string host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);

  addrinfo hints{.ai_flags = AI_PASSIVE, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (int error = ::getaddrinfo(host.c_str(), address.substr(colon + 1).c_str(), &hints, &found)) {
    return fail("looking up {}: {}", address, ::gai_strerror(error));
  }
  std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)> owner(found, ::freeaddrinfo);
  // QEMU would listen on all of them.
  if (found->ai_next != nullptr) return fail("{} stands for more than one address", address);

  Fd listener(::socket(found->ai_family, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  const int yes = 1, no = 0;
  ::setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
  ::setsockopt(listener.get(), IPPROTO_IPV6, IPV6_V6ONLY, &no, sizeof no);
  if (::bind(listener.get(), found->ai_addr, found->ai_addrlen) != 0 ||
      ::listen(listener.get(), 1) != 0) {
    return fail_errno("listening at {}", address);
  }
  return MigrationPort(std::move(listener));
}

Fd MigrationPort::advance() {
  if (connected_) return std::move(socket_);
  if (Fd connection(::accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC)); connection) {
    socket_ = std::move(connection);
    connected_ = true;
  }
  return {};
}

}  // namespace pageferry::libvirt

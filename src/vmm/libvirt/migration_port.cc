#include "vmm/libvirt/migration_port.h"

#include <fcntl.h>
#include <netdb.h>
#include <netinet/in.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <memory>

namespace pageferry::libvirt {
namespace {

using Addresses = std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)>;

Result<Addresses> look_up(const std::string& address, int flags) {
  size_t colon = address.rfind(':');
  if (colon == std::string::npos) return fail("{} names no port", address);
  std::string host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);

  addrinfo hints{.ai_flags = flags, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (int error = ::getaddrinfo(host.c_str(), address.substr(colon + 1).c_str(), &hints, &found)) {
    return fail("looking up {}: {}", address, ::gai_strerror(error));
  }
  return Addresses(found, ::freeaddrinfo);
}

std::string as_text(const sockaddr* address, socklen_t size) {
  std::array<char, NI_MAXHOST> host{};
  int error = ::getnameinfo(address, size, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
  return error == 0 ? host.data() : "";
}

bool listens_on_loopback(int socket, uint16_t port) {
  int listens = 0;
  sockaddr_in address{};
  socklen_t flag_size = sizeof listens, size = sizeof address;
  return ::getsockopt(socket, SOL_SOCKET, SO_ACCEPTCONN, &listens, &flag_size) == 0 &&
         listens != 0 && ::getsockname(socket, reinterpret_cast<sockaddr*>(&address), &size) == 0 &&
         address.sin_family == AF_INET && ntohl(address.sin_addr.s_addr) == INADDR_LOOPBACK &&
         ntohs(address.sin_port) == port;
}

}  // namespace

std::optional<std::string> peer_address(const Fd& socket) {
  int family = AF_UNSPEC;
  socklen_t size = sizeof family;
  ::getsockopt(socket.get(), SOL_SOCKET, SO_DOMAIN, &family, &size);
  if (family != AF_INET && family != AF_INET6) return {};

  sockaddr_storage peer{};
  size = sizeof peer;
  auto* address = reinterpret_cast<sockaddr*>(&peer);
  return ::getpeername(socket.get(), address, &size) == 0 ? as_text(address, size) : "";
}

std::vector<std::string> addresses_of(const std::string& address) {
  const Result<Addresses> found = look_up(address, AI_ADDRCONFIG);
  std::vector<std::string> all;
  for (const addrinfo* one = found ? found->get() : nullptr; one != nullptr; one = one->ai_next) {
    std::string text = as_text(one->ai_addr, one->ai_addrlen);
    if (std::ranges::count(all, text) == 0) all.push_back(std::move(text));
  }
  return all;
}

Result<MigrationPort> MigrationPort::listen(const std::string& address) {
  const Addresses found = PF_TRY(look_up(address, AI_PASSIVE));
  MigrationPort port;
  port.calls_ = Fd(::epoll_create1(EPOLL_CLOEXEC));
  Error error;
  for (const addrinfo* one = found.get(); one != nullptr; one = one->ai_next) {
    Fd listener(::socket(one->ai_family, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
    const int yes = 1, no = 0;
    ::setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
    ::setsockopt(listener.get(), IPPROTO_IPV6, IPV6_V6ONLY, &no, sizeof no);
    epoll_event call{.events = EPOLLIN, .data = {.fd = listener.get()}};
    if (::bind(listener.get(), one->ai_addr, one->ai_addrlen) == 0 &&
        ::listen(listener.get(), SOMAXCONN) == 0 &&
        ::epoll_ctl(port.calls_.get(), EPOLL_CTL_ADD, listener.get(), &call) == 0) {
      port.listeners_.push_back(std::move(listener));
    } else {
      error = fail_errno("listening at {}", address).error();
    }
  }
  if (port.listeners_.empty()) return std::unexpected(error);
  return port;
}

int MigrationPort::called_listener() const {
  epoll_event call{};
  return ::epoll_wait(calls_.get(), &call, 1, 0) == 1 ? call.data.fd : -1;
}

Fd MigrationPort::advance() {
  if (connection_) return std::move(connection_);
  connection_ = Fd(::accept4(called_listener(), nullptr, nullptr, SOCK_CLOEXEC));
  if (connection_) listeners_.clear();
  return {};
}

Result<> MigrationPort::replace_listener(uint16_t port) {
  const int listener = called_listener();
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    int other = std::stoi(entry.path().filename());
    if (other == listener || !listens_on_loopback(other, port)) continue;
    if (::dup3(listener, other, O_CLOEXEC) < 0) return fail_errno("giving QEMU the listener");
    return {};
  }
  return fail("QEMU does not listen for the migration");
}

}  // namespace pageferry::libvirt

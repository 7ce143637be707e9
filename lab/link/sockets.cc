#include "link/sockets.h"

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <optional>
#include <ranges>
#include <string>
#include <vector>

#include "os/wait.h"

namespace pageferry::link {
namespace {

constexpr int kBufferBytes = 4 * kMiB;

std::optional<Channel> parse_channel(std::string_view name) {
  if (name == "urgent") return Channel::kUrgent;
  if (name == "bulk") return Channel::kBulk;
  if (name == "control") return Channel::kControl;
  return std::nullopt;
}

std::optional<sockaddr_in> parse_address(const std::string& host, std::string_view port) {
  uint16_t number = 0;
  auto [end, error] = std::from_chars(port.begin(), port.end(), number);
  if (error != std::errc() || end != port.end()) return std::nullopt;
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(number)};
  if (::inet_pton(AF_INET, host.c_str(), &address.sin_addr) != 1) return std::nullopt;
  return address;
}

template <typename T>
bool set_option(const Fd& socket, int level, int name, const T& value) {
  return ::setsockopt(socket.get(), level, name, &value, sizeof(value)) == 0;
}

// Accepted sockets inherit all of this from their listener.
Result<Fd> open_socket() {
  Fd socket(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket) return fail_errno("open a socket");
  set_option(socket, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // BBR paces, and would be a second link in series. Reno is open to every user.
  if (!set_option(socket, IPPROTO_TCP, TCP_CONGESTION, "cubic")) {
    set_option(socket, IPPROTO_TCP, TCP_CONGESTION, "reno");
  }
  for (auto [forced, capped] :
       {std::pair{SO_RCVBUFFORCE, SO_RCVBUF}, {SO_SNDBUFFORCE, SO_SNDBUF}}) {
    if (!set_option(socket, SOL_SOCKET, forced, kBufferBytes)) {
      set_option(socket, SOL_SOCKET, capped, kBufferBytes);
    }
  }
  return socket;
}

const sockaddr* generic(const sockaddr_in& address) {
  return reinterpret_cast<const sockaddr*>(&address);
}

// The kernel stamps packets by the wall clock, so only their age is of use.
Instant time_received(const msghdr& message) {
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  if (header == nullptr || header->cmsg_type != SCM_TIMESTAMPNS) return now();
  timespec stamp{};
  std::memcpy(&stamp, CMSG_DATA(header), sizeof(stamp));
  Duration age = std::chrono::system_clock::now().time_since_epoch() -
                 (std::chrono::seconds(stamp.tv_sec) + Duration(stamp.tv_nsec));
  return now() - std::max(age, 0ns);
}

}  // namespace

Result<Route> parse_route(std::string_view text) {
  std::vector<std::string> parts;
  for (auto part : std::views::split(text, ':')) parts.emplace_back(part.begin(), part.end());
  if (parts.size() == 5) {
    auto channel = parse_channel(parts[0]);
    auto listen = parse_address(parts[1], parts[2]);
    auto target = parse_address(parts[3], parts[4]);
    if (channel && listen && target) return Route{*channel, *listen, *target};
  }
  return fail(Error::Kind::kInvalid,
              "read the route '{}': write urgent, bulk or control, and then two IPv4 addresses "
              "with ports, as in bulk:127.0.0.1:0:127.0.0.1:7421",
              text);
}

Result<Fd> listen_on(const sockaddr_in& address) {
  Fd socket = PF_TRY(open_socket());
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  if (::bind(socket.get(), generic(address), sizeof(address)) != 0 ||
      ::listen(socket.get(), SOMAXCONN) != 0) {
    return fail_errno("listen on port {}", ntohs(address.sin_port));
  }
  return socket;
}

uint16_t port_of(const Fd& listener) {
  sockaddr_in address{};
  socklen_t length = sizeof(address);
  ::getsockname(listener.get(), reinterpret_cast<sockaddr*>(&address), &length);
  return ntohs(address.sin_port);
}

Result<Fd> connect_to(const sockaddr_in& address) {
  Fd socket = PF_TRY(open_socket());
  if (::connect(socket.get(), generic(address), sizeof(address)) != 0 && errno != EINPROGRESS) {
    return fail_errno("connect to port {}", ntohs(address.sin_port));
  }
  return socket;
}

void reset_on_close(const Fd& socket) {
  set_option(socket, SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1, .l_linger = 0});
}

Waiting peek(const Fd& socket, Rate rate) {
  constexpr double kLeastBytes = 128 * kKiB;
  // MSG_TRUNC writes nothing, but sanitizers want real memory.
  thread_local char untouched[512 * kKiB];
  double bytes_wanted = kLeastBytes * rate.as_gbit() / 25;
  iovec step{untouched,
             static_cast<size_t>(std::clamp<double>(bytes_wanted, kLeastBytes, sizeof(untouched)))};
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(timespec))];
  msghdr message{
      .msg_iov = &step, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof(control)};
  ssize_t bytes = ::recvmsg(socket.get(), &message, MSG_PEEK | MSG_TRUNC);
  if (bytes > 0)
    return {Waiting::Kind::kBytes, static_cast<uint64_t>(bytes), time_received(message)};
  if (bytes < 0 && errno == EAGAIN) return {};
  return {.kind = bytes == 0 ? Waiting::Kind::kEnd : Waiting::Kind::kError, .since = now()};
}

}  // namespace pageferry::link

#include "net/tcp_socket.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

namespace pageferry {
namespace {

constexpr int kBufferBytes = 4 * kMiB;
constexpr int kRtoMinOption = 45;  // TCP_RTO_MIN_US, of Linux 6.15.
constexpr Duration kUsualRtoMin = 200ms;

template <typename T>
bool set(const Fd& socket, int level, int option, const T& value) {
  return ::setsockopt(socket.get(), level, option, &value, sizeof value) == 0;
}

template <typename T>
T get(int socket, int level, int option) {
  T value{};
  socklen_t size = sizeof value;
  ::getsockopt(socket, level, option, &value, &size);
  return value;
}

// Without privilege the size is capped by net.core.*mem_max, by default far below what autotuning
// reaches. Setting a size also turns autotuning off, so it is set only if it can be turned on
// again.
void enlarge_buffers(const Fd& socket) {
  if (!set(socket, SOL_SOCKET, SO_BUF_LOCK, 0)) return;
  if (!set(socket, SOL_SOCKET, SO_SNDBUFFORCE, kBufferBytes)) {
    set(socket, SOL_SOCKET, SO_SNDBUF, kBufferBytes);
  }
  if (!set(socket, SOL_SOCKET, SO_RCVBUFFORCE, kBufferBytes)) {
    set(socket, SOL_SOCKET, SO_RCVBUF, kBufferBytes);
  }
  set(socket, SOL_SOCKET, SO_BUF_LOCK, 0);
}

void choose_congestion_control(const Fd& socket, const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    if (::setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0) {
      return;
    }
  }
}

// The kernel refuses a timer of under two of its ticks, whose length it does not tell. Cubic halves
// its window for each timeout that it has been idle, and BBR does not.
void shorten_timer(const Fd& socket, Duration longest_idle) {
  Duration least = read_grants(socket).bears_loss() ? 2ms : longest_idle * 5 / 4;
  for (Duration timer = least; timer < kUsualRtoMin; timer *= 2) {
    if (set(socket, IPPROTO_TCP, kRtoMinOption, static_cast<int>(timer / 1us))) return;
  }
}

}  // namespace

Result<Fd> open_tcp_socket(int family, const TcpOptions& options) {
  Fd socket(::socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_TCP));
  if (!socket) return fail_errno("making a TCP socket");

  // An IPv6 socket may carry IPv4 as well, so it gets both marks.
  int traffic_class = options.dscp << 2;
  if (!set(socket, IPPROTO_IP, IP_TOS, traffic_class) ||
      (family == AF_INET6 && !set(socket, IPPROTO_IPV6, IPV6_TCLASS, traffic_class)) ||
      !set(socket, IPPROTO_TCP, TCP_NODELAY, 1) ||
      !set(socket, SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1, .l_linger = 0})) {
    return fail_errno("setting a TCP socket's options");
  }
  choose_congestion_control(socket, options.congestion_control);
  shorten_timer(socket, options.longest_idle);
  enlarge_buffers(socket);
  return socket;
}

TcpGrants read_grants(const Fd& socket) {
  auto name = get<std::array<char, 17>>(socket.get(), IPPROTO_TCP, TCP_CONGESTION);
  Duration timer = 1us * get<int>(socket.get(), IPPROTO_TCP, kRtoMinOption);
  return {.congestion_control = name.data(),
          .short_timer = timer > 0s && timer < kUsualRtoMin,
          .large_buffers = std::min(get<int>(socket.get(), SOL_SOCKET, SO_SNDBUF),
                                    get<int>(socket.get(), SOL_SOCKET, SO_RCVBUF)) >= kBufferBytes};
}

TcpState read_state(int socket) {
  auto info = get<tcp_info>(socket, IPPROTO_TCP, TCP_INFO);
  return {.shortest_round_trip = 1us * std::min(info.tcpi_min_rtt, info.tcpi_rto),
          .window_bytes = uint64_t{info.tcpi_snd_cwnd} * info.tcpi_snd_mss,
          .has_unacknowledged = info.tcpi_unacked > 0,
          .has_unsent = info.tcpi_notsent_bytes > 0};
}

size_t packet_bytes(int socket) {
  // A packet has 64 KiB at most, with room for its headers.
  constexpr size_t kMostBytes = size_t{45} * 1448;
  // Only loopback has larger segments, and those grow with the peer's window.
  constexpr int kLargestSegment = 16 * kKiB;
  int segment = get<int>(socket, IPPROTO_TCP, TCP_MAXSEG);
  return segment > 0 && segment < kLargestSegment ? kMostBytes / segment * segment : kMostBytes;
}

void acknowledge_now(int socket) {
  int on = 1;
  ::setsockopt(socket, IPPROTO_TCP, TCP_QUICKACK, &on, sizeof on);
}

void close_gracefully(const Fd& socket) { set(socket, SOL_SOCKET, SO_LINGER, linger{}); }

}  // namespace pageferry

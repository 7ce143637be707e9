#include "net/tcp_socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include "base/units.h"

namespace pageferry {
namespace {

constexpr int kBufferBytes = 4 * kMiB;

template <typename T>
bool set(const Fd& socket, int level, int option, const T& value) {
  return ::setsockopt(socket.get(), level, option, &value, sizeof value) == 0;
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

}  // namespace

Result<Fd> open_tcp_socket(int family, uint8_t dscp) {
  Fd socket(::socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_TCP));
  if (!socket) return fail_errno("making a TCP socket");

  // An IPv6 socket may carry IPv4 as well, so it gets both marks.
  int traffic_class = dscp << 2;
  if (!set(socket, IPPROTO_IP, IP_TOS, traffic_class) ||
      (family == AF_INET6 && !set(socket, IPPROTO_IPV6, IPV6_TCLASS, traffic_class)) ||
      !set(socket, IPPROTO_TCP, TCP_NODELAY, 1) ||
      !set(socket, SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1, .l_linger = 0})) {
    return fail_errno("setting a TCP socket's options");
  }
  // We pace for ourselves, and BBR would pace us again, more slowly. Hosts may forbid the choice.
  set(socket, IPPROTO_TCP, TCP_CONGESTION, "cubic");
  enlarge_buffers(socket);
  return socket;
}

void close_gracefully(const Fd& socket) { set(socket, SOL_SOCKET, SO_LINGER, linger{}); }

}  // namespace pageferry

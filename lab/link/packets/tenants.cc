#include "link/packets/tenants.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/check.h"
#include "os/wait.h"

// Neither end copies a byte, so that tenants take little CPU from the hosts.
namespace pageferry::link {
namespace {

constexpr Duration kStopsWithin = 50ms;
constexpr size_t kBytesAtOnce = kMiB;

void send_until(const std::stop_token& stop, const std::vector<Fd>& sockets) {
  Fd zeros(::memfd_create("tenants", MFD_CLOEXEC));
  PF_CHECK(::fallocate(zeros.get(), 0, 0, kBytesAtOnce) == 0);
  std::vector<pollfd> fds;
  for (const Fd& socket : sockets) fds.push_back({socket.get(), POLLOUT});
  while (!stop.stop_requested()) {
    wait_for(fds, now() + kStopsWithin);
    for (const pollfd& socket : fds) {
      off_t offset = 0;
      if (socket.revents != 0) ::sendfile(socket.fd, zeros.get(), &offset, kBytesAtOnce);
    }
  }
}

void receive_until(const std::stop_token& stop, const Fd& listener) {
  std::vector<Fd> sockets;
  std::vector<pollfd> fds = {{listener.get(), POLLIN}};
  while (!stop.stop_requested()) {
    wait_for(fds, now() + kStopsWithin);
    for (const pollfd& socket : std::span(fds).subspan(1)) {
      // Sanitizers would take recv() to fill the null buffer.
      if (socket.revents != 0) ::syscall(SYS_recvfrom, socket.fd, nullptr, kGiB, MSG_TRUNC, 0, 0);
    }
    if (fds[0].revents == 0) continue;
    if (Fd socket{::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)}) {
      fds.push_back({socket.get(), POLLIN});
      sockets.push_back(std::move(socket));
    }
  }
}

}  // namespace

Tenants::Tenants(Fd listener, std::vector<Fd> senders)
    : receiving_(receive_until, std::move(listener)), sending_(send_until, std::move(senders)) {}

}  // namespace pageferry::link

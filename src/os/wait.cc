#include "os/wait.h"

#include <sys/eventfd.h>

#include <algorithm>

#include "base/check.h"

namespace pageferry {

void wait_for(std::span<pollfd> fds, Instant deadline) {
  Instant start = now();
  Duration left = std::max(deadline, start) - start;
  timespec timeout{.tv_sec = left / 1s, .tv_nsec = (left % 1s).count()};
  ::ppoll(fds.data(), fds.size(), deadline == kNever ? nullptr : &timeout, nullptr);
}

EventFd::EventFd() : fd_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) { PF_CHECK(fd_); }

Result<EventFd> EventFd::open() {
  Fd fd(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!fd) return fail_errno("making an eventfd");
  return EventFd(std::move(fd));
}

void EventFd::ring() const { ::eventfd_write(fd(), 1); }

void EventFd::wait(Instant deadline, pollfd other) const {
  pollfd fds[] = {{.fd = fd(), .events = POLLIN}, other};
  wait_for(fds, deadline);
  if (fds[0].revents != 0) clear();
}

void EventFd::clear() const {
  eventfd_t rings = 0;
  ::eventfd_read(fd(), &rings);
}

}  // namespace pageferry

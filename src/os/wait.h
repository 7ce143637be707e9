#pragma once

#include <poll.h>

#include <span>

#include "base/units.h"
#include "os/fd.h"

namespace pageferry {

inline Instant now() { return std::chrono::steady_clock::now(); }

// Sleeps until one of `fds` is ready or `deadline` has passed. It may return early.
void wait_for(std::span<pollfd> fds, Instant deadline = kNever);

// Lets any thread end another thread's sleep. A ring is remembered until a wait has seen it.
class EventFd {
 public:
  // It aborts if there is no descriptor to be had. The agent waits for one instead.
  EventFd();
  static Result<EventFd> open();

  void ring() const;

  // Sleeps until the bell rings, `other` is ready, or `deadline` has passed.
  void wait(Instant deadline = kNever, pollfd other = {.fd = -1}) const;

  // For a thread that waits on more: poll fd() for POLLIN, then clear().
  int fd() const { return fd_.get(); }
  void clear() const;

 private:
  explicit EventFd(Fd fd) : fd_(std::move(fd)) {}

  Fd fd_;
};

}  // namespace pageferry

#pragma once

#include <sys/epoll.h>

#include <array>
#include <span>

#include "base/units.h"
#include "os/fd.h"

namespace pageferry::link {

// A level-triggered epoll set, with deadlines in nanoseconds.
class Poller {
 public:
  Poller();

  // Changes the events watched on `fd` from `before` to `after`. With none, it leaves the set, and
  // so not even its errors are reported. Closing it does the same.
  Result<> watch(int fd, uint64_t token, uint32_t before, uint32_t after);

  // Does not sleep if `deadline` has passed. The result is good until the next call.
  std::span<const epoll_event> wait(Instant deadline);

 private:
  Fd epoll_;
  std::array<epoll_event, 256> events_{};
};

}  // namespace pageferry::link

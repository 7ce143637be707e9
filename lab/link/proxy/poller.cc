#include "link/proxy/poller.h"

#include <algorithm>

#include "base/check.h"
#include "os/wait.h"

namespace pageferry::link {

Poller::Poller() : epoll_(::epoll_create1(EPOLL_CLOEXEC)) { PF_CHECK(epoll_); }

Result<> Poller::watch(int fd, uint64_t token, uint32_t before, uint32_t after) {
  if (before == after) return {};
  epoll_event event{.events = after, .data = {.u64 = token}};
  int change = before == 0 ? EPOLL_CTL_ADD : after == 0 ? EPOLL_CTL_DEL : EPOLL_CTL_MOD;
  if (::epoll_ctl(epoll_.get(), change, fd, &event) != 0) return fail_errno("watch a descriptor");
  return {};
}

std::span<const epoll_event> Poller::wait(Instant deadline) {
  Instant start = now();
  Duration left = std::max(deadline, start) - start;
  timespec timeout{.tv_sec = left / 1s, .tv_nsec = (left % 1s).count()};
  int count = ::epoll_pwait2(epoll_.get(), events_.data(), static_cast<int>(events_.size()),
                             deadline == kNever ? nullptr : &timeout, nullptr);
  return std::span(events_).first(std::max(count, 0));
}

}  // namespace pageferry::link

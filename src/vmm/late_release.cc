#include "vmm/late_release.h"

#include <algorithm>
#include <thread>
#include <utility>
#include <vector>

#include "os/wait.h"

namespace pageferry {
namespace {

void await_trap(const FaultQueues& stripes, Instant deadline) {
  std::vector<pollfd> queues;
  for (int fd : stripes.descriptors()) queues.push_back({.fd = fd, .events = POLLIN});
  while (now() < deadline && std::ranges::none_of(queues, &pollfd::revents))
    wait_for(queues, deadline);
}

}  // namespace

void LateRelease::start(FaultQueues stripes, Instant due) {
  due_ = due;
  left_->store(stripes);
  // Nobody joins it, since a VMM can hold the kernel's locks for as long as it likes.
  std::thread([left = left_, stripes = std::move(stripes), due] {
    await_trap(stripes, due);
    release(*left);
  }).detach();
}

void LateRelease::await() {
  std::this_thread::sleep_until(due_);
  finish();
}

void LateRelease::release(Left& left) {
  left.with([](std::optional<FaultQueues>& stripes) {
    if (stripes) std::ignore = std::exchange(stripes, {})->release();
  });
}

}  // namespace pageferry

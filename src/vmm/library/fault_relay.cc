#include "vmm/library/fault_relay.h"

#include <algorithm>

#include "vmm/library/shortage.h"

namespace pageferry::vmm {
namespace {

constexpr Duration kRestAfterFailure = 1ms;

}  // namespace

FaultRelay::FaultRelay(const OwnMemory& memory, const FaultQueues& stripes, const Mirror& mirror,
                       EventFd bell)
    : memory_(memory), stripes_(stripes), mirror_(mirror), bell_(std::move(bell)) {
  for (int fd : stripes.descriptors()) events_.push_back({.fd = fd, .events = POLLIN});
  events_.push_back({.fd = bell_.fd(), .events = POLLIN});
  threads_.reserve(kMaxThreads);
}

Result<std::unique_ptr<FaultRelay>> FaultRelay::start(const OwnMemory& memory,
                                                      const FaultQueues& stripes,
                                                      const Mirror& mirror) {
  EventFd bell = PF_TRY(EventFd::open());
  std::unique_ptr<FaultRelay> relay(new FaultRelay(memory, stripes, mirror, std::move(bell)));
  PF_TRY(mirror.open());
  stripes.wake_all();  // This recovers the faults that an earlier reader took and did not serve.
  std::scoped_lock turn(relay->turn_);
  relay->add_thread();
  return relay;
}

FaultRelay::~FaultRelay() {
  stopped_ = true;
  bell_.ring();
  mirror_.close();
  {
    std::scoped_lock no_more_threads(turn_);
  }
  for (std::thread& thread : threads_) thread.join();
}

void FaultRelay::add_thread() {
  threads_.push_back(
      start_library_thread("pf-relay", [this, thread = threads_.size()] { run(thread); }));
  ++idle_threads_;
}

void FaultRelay::run(size_t thread) {
  for (;; ++idle_threads_) {
    std::unique_lock turn(turn_);
    std::optional<Extent> page = retry_if_short([&] { return next_page(thread); });
    if (!page) return;
    if (--idle_threads_ == 0 && threads_.size() < kMaxThreads) {
      // Without another thread, the next fault waits until one is free.
      std::ignore = fail_if_short([&] {
        add_thread();
        return Result<>();
      });
    }
    turn.unlock();
    retry_if_short([&] { serve(*page, thread); });
  }
}

// The queues take turns, a fault each. Empty once the relay is stopped.
std::optional<Extent> FaultRelay::next_page(size_t thread) {
  const VmmLayout& layout = memory_.layout();
  while (!stopped_) {
    if (next_queue_ == stripes_.all().size()) {
      wait_for(events_);
      next_queue_ = 0;
    }
    const size_t queue = next_queue_++;
    Fault fault;
    if (events_[queue].revents == 0 || stripes_.all()[queue]->read({&fault, 1}) != 1) continue;
    uint64_t page_bytes = layout.shapes()[fault.region].page_bytes;
    Extent page{fault.region, fault.offset - fault.offset % page_bytes, page_bytes};
    uint64_t address = layout.address_of(page);
    if (std::ranges::any_of(awaited_, [&](const auto& other) { return other == address; }))
      continue;
    awaited_[thread] = address;
    return page;
  }
  return {};
}

void FaultRelay::serve(Extent page, size_t thread) {
  bool is_here = mirror_.await(page);
  // Faults on this page have been dropped until now, and what follows wakes them all.
  awaited_[thread] = 0;
  // No hole is filled here: an agent that has lost the VM frees its memory, and zeros are wrong.
  if (stopped_ || (is_here && stripes_.place(page, memory_.files()[page.region]))) return;
  std::this_thread::sleep_for(kRestAfterFailure);
  stripes_.wake_all();
}

}  // namespace pageferry::vmm

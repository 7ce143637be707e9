#include "agent/migration/queue_reader.h"

#include <thread>

namespace pageferry {
namespace {

constexpr size_t kFaultsPerRead = 64;
constexpr pollfd kNothing{.fd = -1};

}  // namespace

QueueReader::QueueReader(std::span<const FaultQueue* const> queues, const EventFd& stop,
                         Watchdog& watchdog, std::string name)
    : queues_(queues.begin(), queues.end()),
      member_(watchdog, std::move(name)),
      events_{{stop.fd(), POLLIN}, member_.poll_request(), kNothing, kNothing},
      faults_(kFaultsPerRead * queues.size()) {
  for (const FaultQueue* queue : queues) {
    queue->wake_all();
    events_.push_back({queue->fd(), POLLIN});
  }
}

std::optional<std::span<const Fault>> QueueReader::read() {
  poll(nullptr, kNothing, kNever);
  return take();
}

std::optional<std::span<const Fault>> QueueReader::take() {
  if (!has_polled_) poll(nullptr, kNothing, {});
  has_polled_ = false;
  if (events_[kStop].revents != 0) return {};
  member_.answer(events_[kWatchdog]);
  size_t count = 0;
  bool is_broken = false;
  for (size_t i = 0; i < queues_.size(); ++i) {
    const pollfd& event = events_[kFirstQueue + i];
    if (event.revents == 0) continue;
    Result<size_t> more = queues_[i]->read(std::span(faults_).subspan(count));
    is_broken |= !more || (event.revents & POLLERR) != 0;
    count += more.value_or(0);
  }
  // Only a VMM that tampers with its userfaultfd gets here. Bulk still brings every page.
  if (is_broken) std::this_thread::sleep_for(1ms);
  return std::span(faults_).first(count);
}

driver::Event& QueueReader::beside(driver::Event& event) {
  bell_ = &SystemRuntime::descriptor_of(event);
  return *this;
}

void QueueReader::wait_beside(pollfd other, Instant until) { poll(bell_, other, until); }

void QueueReader::poll(const EventFd* bell, pollfd other, Instant until) {
  events_[kBell] = bell != nullptr ? pollfd{bell->fd(), POLLIN} : kNothing;
  events_[kOther] = other;
  wait_for(events_, until);
  if (bell != nullptr && events_[kBell].revents != 0) bell->clear();
  has_polled_ = true;
}

}  // namespace pageferry

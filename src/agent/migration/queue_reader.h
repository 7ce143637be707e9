#pragma once

#include <span>
#include <string>
#include <vector>

#include "agent/host/resources/system_runtime.h"
#include "driver/seam/arriving_vm.h"
#include "memory/fault_queue.h"
#include "os/watchdog.h"

namespace pageferry {

// Reads the faults of one or more userfaultfds, and answers the watchdog for the thread that does.
class QueueReader final : public driver::FaultReader, private PollableEvent {
 public:
  // It reads no more once `stop` has been rung. `name` says to the watchdog which thread this is.
  QueueReader(std::span<const FaultQueue* const> queues, const EventFd& stop, Watchdog& watchdog,
              std::string name);

  std::optional<std::span<const Fault>> read() override;
  std::optional<std::span<const Fault>> take() override;
  driver::Event& beside(driver::Event& event) override;

 private:
  // These come first in `events_`, and the queues follow.
  enum Slot : uint8_t { kStop, kWatchdog, kBell, kOther, kFirstQueue };

  void notify() override { bell_->ring(); }
  void wait_beside(pollfd other, Instant until) override;
  void poll(const EventFd* bell, pollfd other, Instant until);

  const std::vector<const FaultQueue*> queues_;
  Watchdog::Member member_;
  const EventFd* bell_ = nullptr;
  std::vector<pollfd> events_;
  bool has_polled_ = false;  // Since the last take().
  std::vector<Fault> faults_;
};

}  // namespace pageferry

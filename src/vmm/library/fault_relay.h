#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "os/wait.h"
#include "vmm/fault_queues.h"
#include "vmm/library/mirror.h"

namespace pageferry::vmm {

// Serves the faults of a VM's stripes through an agent that knows only the mirror. For each fault,
// a thread touches the same page of the mirror, which that agent hears and serves as a vCPU's
// fault. The thread then maps the page for the guest. So the agent alone says when a page is here.
//
// Each page that is awaited takes a thread. They are started as they are needed.
class FaultRelay {
 public:
  // The arguments outlive the result.
  static Result<std::unique_ptr<FaultRelay>> start(const OwnMemory& memory,
                                                   const FaultQueues& stripes,
                                                   const Mirror& mirror);
  // Does not wait for the agent. Whoever reads the stripes next has to wake all their waiters.
  ~FaultRelay();

 private:
  // Faults on further pages wait their turn. Each stack is real memory under mlockall().
  static constexpr size_t kMaxThreads = 64;

  FaultRelay(const OwnMemory& memory, const FaultQueues& stripes, const Mirror& mirror,
             EventFd bell);

  void run(size_t thread);
  void serve(Extent page, size_t thread);
  // These need `turn_`.
  void add_thread();
  std::optional<Extent> next_page(size_t thread);

  const OwnMemory& memory_;
  const FaultQueues& stripes_;
  const Mirror& mirror_;
  const EventFd bell_;
  std::atomic<bool> stopped_ = false;
  std::atomic<size_t> idle_threads_ = 0;
  // By thread: the guest's address of the page that it awaits, or 0.
  std::array<std::atomic<uint64_t>, kMaxThreads> awaited_{};

  std::mutex turn_;  // Held by the one thread that waits for a fault. It guards what follows.
  std::vector<pollfd> events_;
  size_t next_queue_ = 0;
  std::vector<std::thread> threads_;
};

}  // namespace pageferry::vmm

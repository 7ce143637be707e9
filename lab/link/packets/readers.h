#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <thread>
#include <vector>

#include "link/packets/datagram.h"
#include "link/packets/port.h"
#include "link/threads.h"

namespace pageferry::link {

// Threads that copy packets out of the TUN devices. The nth reads the nth queue of each device.
// One other thread collects what they have read.
class Readers {
 public:
  struct Arrival {
    const Port* from = nullptr;
    std::shared_ptr<Datagram> datagram;
    Instant at;       // When the host sent it or, where that is not known, when it was read.
    Duration late{};  // It was sent no longer than this before `at`.
  };

  // All ports have as many queues. With `spin`, the threads take the cores from `first_core` on.
  Readers(std::span<const Port> ports, DatagramPool& pool, uint32_t first_core, bool spin);
  ~Readers();

  // Swaps the empty `arrivals` for those since the last call. Each queue's are in their order.
  void collect(std::vector<Arrival>& arrivals);

  // Unless the threads spin, this can be read while there is something to collect.
  int fd() const { return bell_.fd(); }

 private:
  struct Queue {
    const Port* port = nullptr;
    const Fd* tun = nullptr;
    Instant found_empty;  // Whatever it holds came after this.
  };

  void run(const std::stop_token& stop, std::vector<Queue> queues);
  bool read(Queue& queue, std::shared_ptr<Datagram>& next);
  void hand_over(Arrival arrival);

  DatagramPool& pool_;
  const bool spin_;
  EventFd bell_;
  EventFd stop_;
  SpinningMutex mutex_;
  std::vector<Arrival> arrivals_;  // Under the mutex.
  std::atomic<bool> has_arrivals_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace pageferry::link

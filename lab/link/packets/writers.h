#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <thread>
#include <vector>

#include "link/lateness.h"
#include "link/packet.h"
#include "link/threads.h"
#include "os/fd.h"

namespace pageferry::link {

// Threads that write packets into TUN devices. A write runs the receiving host's TCP, which takes
// too long for one thread at 25 Gbit. Whichever is free serves the stream that has waited longest,
// so a slow write holds up only its own stream. Small packets that have piled up go in one write,
// so the further behind the threads fall, the less each byte costs them.
class Writers {
 public:
  // With `spin`, the threads take the cores from `first_core` on.
  Writers(uint32_t threads, uint32_t first_core, bool spin);

  // Packets of the stream with that small `number` go to the same `tun` in their order.
  void write(size_t number, const Fd& tun, Packet packet);

  Errors errors();
  void forget_errors();

 private:
  // While it has packets, a stream is either in `ready_` or with a thread, which writes the first.
  struct Stream {
    const Fd* tun = nullptr;
    std::deque<Packet> packets;
  };

  void run(const std::stop_token& stop);
  void make_ready(Stream& stream);

  const bool spin_;
  std::atomic<bool> any_ready_ = false;  // Spinning threads watch this, and leave the mutex alone.
  std::condition_variable_any became_ready_;

  SpinningMutex mutex_;  // Covers these three.
  std::deque<Stream> streams_;
  std::deque<Stream*> ready_;
  Errors errors_;

  std::vector<std::jthread> threads_;
};

}  // namespace pageferry::link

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
// so a slow write holds up only its own stream.
class Writers {
 public:
  // With `spin`, the threads take the cores from `first_core` on.
  Writers(uint32_t threads, uint32_t first_core, bool spin);

  // Packets of the same `stream`, which is a small number, are written in their order.
  void write(size_t stream, const Fd& tun, Packet packet);

  Errors errors();
  void forget_errors();

 private:
  struct Job {
    const Fd* tun = nullptr;
    Packet packet;
  };

  // While it has jobs, a stream is either in `ready_` or with a thread, which writes the first.
  using Stream = std::deque<Job>;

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

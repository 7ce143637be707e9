#pragma once

#include <atomic>
#include <deque>
#include <thread>
#include <vector>

#include "link/lateness.h"
#include "link/packet.h"
#include "os/fd.h"

namespace pageferry::link {

// Threads that write packets into TUN devices. A write runs the receiving host's TCP, which takes
// too long for one thread at 25 Gbit. One thread calls this, and with no others it writes itself.
class Writers {
 public:
  // Where the latest packet of a stream went. The next follows it there if it is still waiting.
  struct Turn {
    size_t writer = 0;
    uint64_t number = 0;
  };

  // With `spin`, they take the cores before the last.
  Writers(uint32_t threads, bool spin);

  void write(const Fd& tun, Packet packet, Turn& turn);

  // How long after they had crossed packets were written.
  const Lateness& lateness();

 private:
  static constexpr size_t kSlots = 16384;

  struct Job {
    const Fd* tun = nullptr;  // None ends the thread.
    Packet packet;
    Duration late{};
  };

  // A ring of jobs, with one producer and one consumer.
  struct Writer {
    Writer(uint32_t core, bool spin) : thread([=, this] { run(core, spin); }) {}
    ~Writer() { give({}); }

    void run(uint32_t core, bool spin);
    void give(Job job);
    uint64_t backlog() const { return given - done; }

    std::vector<Job> jobs = std::vector<Job>(kSlots);
    uint64_t collected = 0;
    alignas(64) std::atomic<uint64_t> given = 0;
    alignas(64) std::atomic<uint64_t> done = 0;
    std::jthread thread;
  };

  static void carry_out(Job& job);
  void collect(Writer& writer);

  std::deque<Writer> writers_;
  Lateness lateness_;
};

}  // namespace pageferry::link

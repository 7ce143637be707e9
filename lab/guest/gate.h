#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

#include "base/units.h"

namespace pageferry::guest {

// Stops and starts vCPU threads, with as little blackout as can be had. A thread touches guest
// memory and its own state only between enter() and leave(). It sleeps outside, so a pause need
// not wake it. The gate starts closed, and one thread at a time may open or close it.
class Gate {
 public:
  explicit Gate(size_t threads) : seats_(threads) {}

  // Wakes every thread, sleeping or not. They wake each other in a tree, because one thread alone
  // would need milliseconds for 300.
  void open();

  // Returns once no thread is inside.
  void close();

  // Closes the gate for good.
  void shut();

  // Waits until the gate is open. Returns false if it was shut.
  bool enter(size_t thread);

  // A thread that is inside asks this often, and leaves when it is false.
  bool is_open() const { return turn_.load(std::memory_order_relaxed) % 2 == 1; }

  // Leaves, and sleeps until `deadline` or the next opening. It may return early.
  void leave(size_t thread, Instant deadline);

 private:
  struct alignas(64) Seat {
    std::atomic<uint32_t> inside = 0;
    std::atomic<uint32_t> bell = 0;
    uint32_t bell_heard = 0;
    uint32_t turn_relayed = 0;
  };

  void ring(size_t first, size_t count);
  void relay();

  std::vector<Seat> seats_;
  std::atomic<uint32_t> turn_ = 0;  // Odd while the gate is open.
  std::atomic<size_t> next_to_ring_ = 0;
  std::atomic<bool> shut_ = false;
};

}  // namespace pageferry::guest

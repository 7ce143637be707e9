#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <vector>

#include "base/units.h"
#include "guest/memory.h"

namespace pageferry::guest {

// A touch that trapped.
struct Fault {
  Duration time;
  bool network;  // Not all of its pages were here when it began.
};

// Makes the first loads of a touch, with no lock held, and times those that trap. Whether a load
// trapped is the kernel's word: the thread's count of faults. Any threads may call at once.
class FaultTimer {
 public:
  using PageIsHere = std::function<bool(const void* address)>;

  FaultTimer(const Memory& memory, PageIsHere page_is_here);

  // For a guest that has filled its own memory, and so has nothing to wait for.
  void assume_all_mapped() { all_mapped_ = true; }

  // Returns once all of the range can be read without a trap.
  std::optional<Fault> touch(uint64_t offset, uint64_t bytes) {
    return all_mapped_ ? std::nullopt : probe(offset, bytes);
  }

  // While pages are lent, a range that has been read may trap again at any time, because its page
  // is being taken back. Then all of `access()` is timed too, and counts if it trapped.
  void expect_lending(bool lending) { lending_ = lending; }
  std::optional<Fault> touch(uint64_t offset, uint64_t bytes, const std::function<void()>& access);

  // How many threads are in a load of a page that was not here.
  int waiting() const { return waiting_; }

  // Each thread calls this first, so that the timer's own code and stack do not trap later.
  static void warm_up();

 private:
  bool is_missing(uint64_t offset, uint64_t bytes);
  std::optional<Fault> probe(uint64_t offset, uint64_t bytes);
  std::atomic<bool>& mapped(uint64_t offset) { return mapped_[memory_.page_at(offset)]; }

  const Memory& memory_;
  const PageIsHere page_is_here_;
  bool all_mapped_ = false;
  std::atomic<bool> lending_ = false;
  std::vector<std::atomic<bool>> mapped_;  // Pages that were seen whole and mapped.
  std::atomic<int> waiting_ = 0;
};

}  // namespace pageferry::guest

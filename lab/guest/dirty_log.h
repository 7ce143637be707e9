#pragma once

#include <array>
#include <atomic>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "guest/memory.h"

namespace pageferry::guest {

// When a log that has missed a write says so, by failing to collect.
enum class Admission { kNever, kAfterPause, kAtOnce };
inline constexpr std::array kAdmissionNames = {"never", "after_pause", "at_once"};

// A log of written 4 KiB blocks, which costs a writer what KVM's does. start(), collect() and
// stop() keep the contract of pageferry_dirty_log, and abort if their caller breaks it. Any
// threads may call the rest at once.
class DirtyLog {
 public:
  static constexpr uint64_t kBlockBytes = 4 * kKiB;

  // Unless the log is `offered`, it takes no memory and costs writers nothing. It starts with every
  // bit set, as KVM's does, or empty, which is all that the contract asks and so tests more.
  DirtyLog(const Memory& memory, bool offered, Duration trap, bool starts_empty = false);

  // A writer calls this after it has written: a mark made before could be collected, and the block
  // copied, before the write. It spins for `trap` on each block that was clean, and returns the
  // size of those. Without a log, it returns `bytes`.
  uint64_t note_write(uint64_t offset, uint64_t bytes) {
    uint64_t marked = words_.empty() ? 0 : mark(offset, bytes);
    return is_on() ? marked : bytes;
  }

  void start();
  // `part` is one of Memory::parts().
  Result<> collect(size_t part, uint64_t offset, uint64_t bytes, uint64_t* bitmap);
  void stop();

  // Records that a write was kept from the log. It is forgotten at the next start().
  void note_miss(Admission admission);
  void note_pause();

  bool is_on() const { return on_; }
  uint64_t starts() const { return starts_; }
  uint64_t blocks_collected() const { return blocks_collected_; }

 private:
  static constexpr uint64_t kWordBytes = 64 * kBlockBytes;

  uint64_t mark(uint64_t offset, uint64_t bytes);

  const Memory& memory_;
  const Duration trap_;
  const bool starts_empty_;
  // For each region and for the ballast, a bit for each block. While the log is off all are set, so
  // no write traps.
  std::vector<std::vector<std::atomic<uint64_t>>> words_;
  alignas(64) std::atomic<bool> on_ = false;
  std::atomic<Admission> admission_ = Admission::kNever;
  std::atomic<uint64_t> starts_ = 0;
  std::atomic<uint64_t> blocks_collected_ = 0;
};

}  // namespace pageferry::guest

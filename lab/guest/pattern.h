#pragma once

#include <atomic>
#include <optional>

#include "guest/random.h"
#include "guest/workload.h"

namespace pageferry::guest {

// One vCPU's way through its group's pattern.
struct Walk {
  Random random;
  uint64_t member = 0;  // The vCPU's number within its group.
  uint64_t steps = 0;
};

// Decides which records a group touches. All of the group's vCPUs may call it at once.
class Pattern {
 public:
  Pattern(const Workload& workload, size_t group_index);

  // The offset of the record that `walk` touches next, when the VM has run for `age`. It is empty
  // once a "distinct" group has no page left.
  std::optional<uint64_t> next(Walk& walk, Duration age);

  // How far a "distinct" group has got, for the saved state.
  uint64_t pages_taken() const { return pages_taken_; }
  void set_pages_taken(uint64_t count) { pages_taken_ = count; }

 private:
  // Whole slots of one size, side by side.
  struct Slots {
    uint64_t first;
    uint64_t count;
  };

  static Slots slots_in_range(const Group& group, uint64_t memory_bytes, uint64_t slot_bytes);

  uint64_t next_zipf(Walk& walk, Duration age) const;
  uint64_t next_sequential(Walk& walk) const;
  std::optional<uint64_t> next_distinct(Walk& walk);

  const Group group_;
  const uint64_t key_;
  const Slots records_;
  const uint64_t records_per_run_;
  const Zipf zipf_;
  const uint64_t page_bytes_;  // At least a record, so that records never share a page.
  const Slots pages_;
  std::atomic<uint64_t> pages_taken_ = 0;
};

}  // namespace pageferry::guest

#pragma once

#include <array>
#include <span>

#include "base/units.h"
#include "core/precopy/decision.h"
#include "core/transfer/scan.h"

namespace pageferry {

// Each pass of precopy, and what was decided after it. No decision rests on it, and it allocates
// nothing. Once it is full it sums up passes in the middle, first those with the same decision.
class PassLog {
 public:
  // So many take up to 1.3 KiB of the notes that go to the peer.
  static constexpr size_t kKept = 24;

  // Pass in steps.proto explains the fields.
  struct Entry {
    uint32_t number = 0;
    uint32_t count = 0;
    Instant began;
    Duration length{};
    uint64_t sent_bytes = 0;
    uint64_t compared_bytes = 0;
    uint64_t hot_bytes = 0;
    uint64_t aside_bytes = 0;
    Tracking tracking = Tracking::kComparing;
    Decision decision = Decision::kNone;
    bool cut_short = false;
    Duration half_down{};
  };

  void add(const Entry& pass);
  // This is what follows the latest pass, if there is one.
  void handle_decision(Decision decision, Instant now);

  std::span<const Entry> entries() const { return std::span(entries_).first(size_); }

 private:
  void make_room();

  std::array<Entry, kKept> entries_;
  size_t size_ = 0;
  Instant half_down_since_ = kNever;
};

}  // namespace pageferry

#pragma once

#include <array>
#include <memory>
#include <vector>

#include "base/layout.h"
#include "base/limits.h"

namespace pageferry {

// Counts for each block how many scans of the dirty log have found it written. A block whose count
// is over the *ceiling* is *hot*: it would soon be written again, so passes leave it out.
//
// Counts age in two ways, and neither needs a clock. They are halved when the ceiling has to rise
// too far. They are quartered when they have misled, as after the guest's hot set has moved.
//
// Work follows what is written, and a window of memory takes space only once it has been written.
class WriteCounts {
 public:
  explicit WriteCounts(ChunkIndex limit) : windows_(divide_up(limit.value, kWindowChunks)) {}

  // Each chunk is named at most once between two calls of end_round().
  void handle_written(ChunkIndex chunk, BlockMask blocks);
  // Scans have been over all memory.
  void end_round();

  BlockMask hot(ChunkIndex chunk) const;
  // Of the blocks that were only just hot, the share that the latest round found written.
  double least_hot_chance() const { return least_hot_chance_; }
  // Call this between rounds.
  void raise_ceiling();

 private:
  static constexpr unsigned kBits = 4;
  static constexpr unsigned kMostCount = (1U << kBits) - 1;
  using Bits = std::array<BlockMask, kBits>;  // Of the counts of 64 blocks, the lowest first.
  using Tally = std::array<uint64_t, kMostCount + 1>;  // Blocks, by their count.

  struct Counts {
    Bits bits{};
    BlockMask latest = 0;   // What was found written
    uint32_t round = 0;     // in this round,
    uint32_t halvings = 0;  // after so many of these.
  };
  using Window = std::array<Counts, kWindowChunks>;

  struct Round {
    Tally before{};  // All blocks, as it began. Only counts from two on are right.
    Tally fresh{};   // Those of them that the round before had found written.
    // Those that this round has found written, and that were fresh or were not.
    Tally fresh_hits{};
    Tally quiet_hits{};
  };

  static BlockMask over(const Bits& bits, unsigned count);
  Bits aged(const Counts& counts) const;
  bool have_misled() const;
  void halve();

  std::vector<std::unique_ptr<Window>> windows_;
  Round round_;
  uint32_t rounds_ = 0;
  uint32_t halvings_ = 0;
  unsigned ceiling_ = 1;
  double least_hot_chance_ = 1;
};

}  // namespace pageferry

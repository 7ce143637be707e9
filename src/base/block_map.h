#pragma once

#include <span>

#include "base/check.h"
#include "base/ids.h"

namespace pageferry {

// One bit for each block of a VM, in memory that somebody else owns.
class BlockMap {
 public:
  BlockMap() = default;
  explicit BlockMap(std::span<BlockMask> masks) : masks_(masks) {}

  BlockMask& operator[](ChunkIndex chunk) const {
    PF_CHECK(chunk.value < masks_.size());
    return masks_[chunk.value];
  }

  // How much memory the bits that are set stand for. It reads the whole map.
  uint64_t bytes() const {
    uint64_t total = 0;
    for (BlockMask mask : masks_) total += bytes_of(mask);
    return total;
  }

 private:
  std::span<BlockMask> masks_;
};

// The first mask from `from` on that is not zero, or else their count. It reads a cache line at a
// time, since a log has three million of them, and nearly all are zero.
inline size_t skip_zeros(std::span<const BlockMask> masks, size_t from) {
  constexpr size_t kLine = 8;
  for (; from + kLine <= masks.size(); from += kLine) {
    BlockMask any = 0;
#pragma GCC unroll 8
    for (size_t i = 0; i < kLine; ++i) any |= masks[from + i];
    if (any != 0) break;
  }
  while (from < masks.size() && masks[from] == 0) ++from;
  return from;
}

// Neighbouring blocks of one chunk.
struct BlockRun {
  unsigned first = 0;
  unsigned count = 0;

  uint64_t offset() const { return first * kBlockBytes; }
  uint64_t bytes() const { return count * kBlockBytes; }
  BlockMask mask() const { return first_blocks(count) << first; }
};

// `blocks` is not empty.
inline BlockRun first_run(BlockMask blocks) {
  unsigned first = std::countr_zero(blocks);
  return {first, static_cast<unsigned>(std::countr_one(blocks >> first))};
}

// The runs of a mask in rising order, for a range-based loop. It is its own iterator.
class BlockRuns {
 public:
  explicit BlockRuns(BlockMask blocks) : left_(blocks) {}

  BlockRuns begin() const { return *this; }
  static BlockRuns end() { return BlockRuns(0); }
  BlockRun operator*() const { return first_run(left_); }
  void operator++() { left_ &= ~first_run(left_).mask(); }
  bool operator==(const BlockRuns&) const = default;

 private:
  BlockMask left_;
};

}  // namespace pageferry

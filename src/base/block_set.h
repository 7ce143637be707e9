#pragma once

#include <span>

#include "base/bitmap.h"
#include "base/block_map.h"
#include "base/prefetch.h"

namespace pageferry {

// All blocks of some chunks, but for a few chunks of which it has fewer.
struct MostOf {
  ChunkRange chunks;
  // In rising order, each with the blocks that it does have. They lie in somebody else's memory.
  std::span<const ChunkBlocks> exceptions;

  BlockMask operator[](ChunkIndex chunk) const {
    if (!chunks.contains(chunk)) return 0;
    auto found = std::ranges::lower_bound(exceptions, chunk, {}, &ChunkBlocks::chunk);
    return found != exceptions.end() && found->chunk == chunk ? found->blocks : kAllBlocks;
  }
  bool operator==(const MostOf& other) const {
    return chunks == other.chunks && std::ranges::equal(exceptions, other.exceptions);
  }
};

// Some of a VM's blocks, in memory that somebody else owns.
//
// A VM of 768 GiB has three million chunks, and a set has all or none of most of them. So two bits
// for each chunk say whether it is in the set wholly or in part, and only the latter need a mask.
// Work on a range then takes a step for every 64 chunks, and one for each that is there in part.
//
// Whoever only adds may be killed between any two stores, and loses nothing that was there before.
class BlockSet {
 public:
  static constexpr uint64_t words_for(ChunkIndex limit) {
    return 2 * Bits::words_for(limit) + limit.value;
  }

  BlockSet() = default;
  BlockSet(std::span<uint64_t> words, ChunkIndex limit)
      : whole_(words, limit),
        in_part_(words.subspan(Bits::words_for(limit)), limit),
        masks_(words.subspan(2 * Bits::words_for(limit), limit.value)),
        limit_(limit) {}

  BlockMask operator[](ChunkIndex chunk) const {
    return whole_[chunk] ? kAllBlocks : in_part_[chunk] ? masks_[chunk] : 0;
  }
  // Asks for the chunk's mask ahead of its use. Scattered masks are each a miss of the cache.
  void prefetch(ChunkIndex chunk) const { prefetch_mask(masks_[chunk]); }
  const Bitmap<ChunkIndex>& whole_chunks() const { return whole_; }
  uint64_t bytes(ChunkRange chunks) const;
  uint64_t bytes() const { return bytes({{}, limit_}); }

  // Both return how many bytes were not there before.
  uint64_t add(ChunkIndex chunk, BlockMask blocks) const;
  uint64_t add(const MostOf& most) const;
  void remove(ChunkIndex chunk, BlockMask blocks) const { put(chunk, (*this)[chunk] & ~blocks); }
  void remove(ChunkRange chunks) const;

 private:
  using Bits = Bitmap<ChunkIndex>;
  static constexpr uint64_t kWordChunks = 64;

  void put(ChunkIndex chunk, BlockMask blocks) const;
  // Adds some of the 64 chunks from `first` on, which starts a word.
  uint64_t fill(ChunkIndex first, uint64_t chunks) const;

  Bits whole_;
  Bits in_part_;  // It counts only where the chunk is not whole.
  BlockMap masks_;
  ChunkIndex limit_;
};

}  // namespace pageferry

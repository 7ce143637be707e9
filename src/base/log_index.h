#pragma once

#include <atomic>
#include <span>

#include "base/bitmap.h"

namespace pageferry {

// One bit for each chunk, which is set wherever the chunk's mask in a shared dirty log may not be
// zero. A VM of 768 GiB has 24 MiB of masks, nearly all zero, and a paused VM would otherwise wait
// while the VMM and the agent each read them all.
//
// It lies in memory that the two share. Either may mark at any time. Only the agent unmarks, and
// not while the VMM collects.
class LogIndex {
 public:
  static constexpr uint64_t words_for(ChunkIndex limit) {
    return Bitmap<ChunkIndex>::words_for(limit);
  }

  LogIndex(std::span<uint64_t> words, ChunkIndex limit) : words_(words), bits_(words, limit) {}

  void mark(ChunkIndex chunk) const {
    if (!bits_[chunk])
      std::atomic_ref(words_[chunk.value / 64]).fetch_or(uint64_t{1} << chunk.value % 64);
  }
  void unmark(ChunkRange chunks) const { bits_.set(chunks, false); }
  // The first of these chunks that is marked, or else their limit.
  ChunkIndex find(ChunkRange chunks) const { return bits_.find(true, chunks); }

 private:
  std::span<uint64_t> words_;
  Bitmap<ChunkIndex> bits_;
};

}  // namespace pageferry

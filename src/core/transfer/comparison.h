#pragma once

#include "base/ids.h"
#include "core/transfer/piece.h"

namespace pageferry {

// A batch that a thread of the host's hash pool is to compare with its fingerprints. The thread
// adds the blocks that match to each piece's `unchanged`, and sets `compared`. It only reads, so a
// batch can be taken back at any time, and what it then hands in is ignored.
struct Comparison {
  Channel channel;
  uint64_t serial;
  Batch batch;
};

// Of some doubtful blocks, how many turned out to have changed.
struct Yield {
  int doubtful = 0;
  int changed = 0;
};

// Decides whether a channel's pieces go through the hash pool.
//
// Where most blocks have changed, a lane spends far longer encrypting them than comparing them, and
// had better do both while they are in its cache. So the pool is used only while most have not.
class PoolChoice {
 public:
  // If so, lanes take only what has been through the pool.
  bool uses_pool() const { return sparseness_ > kMostSparseness / 2; }

  // The pool or a lane has compared a batch.
  void handle_yield(Yield yield) {
    bool sparse = yield.doubtful >= kFewBlocks && 2 * yield.changed <= yield.doubtful;
    sparseness_ = std::clamp(sparseness_ + (sparse ? 1 : -1), 0, kMostSparseness);
  }

 private:
  static constexpr int kMostSparseness = 7;
  // Fewer blocks than this are compared sooner than another thread could wake.
  static constexpr int kFewBlocks = 16;

  int sparseness_ = 0;  // It rises with each batch that was mostly unchanged, or else falls.
};

}  // namespace pageferry

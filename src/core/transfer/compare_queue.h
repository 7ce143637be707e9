#pragma once

#include <optional>
#include <vector>

#include "core/transfer/in_flight.h"

namespace pageferry {

// A batch that a thread of the host's hash pool is to compare with its fingerprints. The thread
// adds the blocks that match to each piece's `unchanged`, and sets `compared`. It only reads, so a
// batch can be taken back at any time, and what it then hands in is ignored.
struct Comparison {
  Channel channel;
  uint64_t first_serial;
  Batch batch;
};

// The pieces of one channel that are on their way through the hash pool to a lane.
//
// Where most blocks have changed, a lane spends far longer encrypting them than comparing them, and
// had better do both while they are in its cache. So the pool is used only while most have not.
class CompareQueue {
 public:
  explicit CompareQueue(Channel channel);

  // If so, lanes take only what has been through the pool.
  bool uses_pool() const { return sparseness_ > kMostSparseness / 2; }
  // A lane has compared this batch by itself.
  void handle_diffed(const Batch& batch);

  // The pool runs only a little ahead of the link, or a new fault would wait behind old ones.
  bool has_room() const;
  Comparison begin(const Batch& batch);
  void finish(const Comparison& comparison);

  bool empty() const { return entries_.empty(); }
  bool has_ready() const { return ready_pieces_ > 0; }
  bool fills_a_batch() const {
    return ready_pieces_ >= kMaxBatchChunks || ready_blocks_ >= kChunkBlocks;
  }
  // The oldest of the pieces that are ready, with at most `room` doubtful blocks among them. The
  // first may be larger by itself.
  Batch take(uint64_t room);
  // Removes the pieces that `release` returns true for, whether or not they are ready.
  void take_back(auto release) {
    remove([&](const Entry& entry) { return release(entry.piece); });
  }

 private:
  static constexpr int kMostSparseness = 7;

  struct Entry {
    uint64_t serial;
    Piece piece;
    bool ready = false;
  };

  void learn(int doubtful_blocks, int changed_blocks);
  void remove(auto is_meant) {
    std::erase_if(entries_, [&](const Entry& entry) {
      if (!is_meant(entry)) return false;
      ready_pieces_ -= entry.ready ? 1 : 0;
      ready_blocks_ -= entry.ready ? std::popcount(entry.piece.doubtful()) : 0;
      return true;
    });
  }

  const Channel channel_;
  std::vector<Entry> entries_;  // By serial.
  uint64_t next_serial_ = 0;
  uint64_t ready_pieces_ = 0;
  uint64_t ready_blocks_ = 0;  // That are still doubtful.
  int sparseness_ = 0;         // It rises with each batch that was mostly unchanged, or else falls.
};

}  // namespace pageferry

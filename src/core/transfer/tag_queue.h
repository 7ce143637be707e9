#pragma once

#include <optional>
#include <vector>

#include "core/transfer/in_flight.h"

namespace pageferry {

// The batches of one channel that wait for the destination to say what it holds of their blocks, so
// that they can go as patches. Many wait at once, which hides the round trip.
class TagQueue {
 public:
  // The source has the tags of the chunks before `kept_limit`.
  explicit TagQueue(ChunkIndex kept_limit = {}) : kept_limit_(kept_limit) {
    entries_.reserve(kMostBatches);
  }

  bool lacks_tags(const Batch& batch) const;
  bool empty() const { return entries_.empty(); }
  bool has_room() const { return entries_.size() < kMostBatches; }
  // Keeps the batch until it is answered or it is `deadline`, unless asking seems not worth it.
  std::optional<wire::TagRequest> ask(const Batch& batch, uint64_t serial, Instant deadline);
  void handle_reply(uint64_t serial);
  // Gives up on late answers. Returns when to call it again.
  Instant handle_time(Instant now);

  bool has_ready() const { return ready_ > 0; }
  Batch take();
  // Removes each batch that `release` returns true for.
  void take_back(auto release) {
    std::erase_if(entries_, [&](const Entry& entry) {
      if (!release(batches_[entry.slot])) return false;
      forget(entry);
      return true;
    });
  }

  // What came of a batch that was answered.
  void handle_outcome(bool patched);

 private:
  // At four million blocks a second, these last for a round trip of 600 microseconds.
  static constexpr size_t kMostBatches = 64;

  struct Entry {
    uint64_t serial;
    Instant deadline;  // kNever once it is ready.
    unsigned slot;
  };

  BlockMask untagged(const Piece& piece) const;
  void make_ready(Entry& entry);
  void forget(const Entry& entry);

  const ChunkIndex kept_limit_;
  std::vector<Entry> entries_;  // Oldest first.
  std::vector<Batch> batches_{kMostBatches};
  uint64_t used_slots_ = 0;
  size_t ready_ = 0;
  // While data is all new, ever more batches go without asking for each that does.
  unsigned backoff_ = 0;
  unsigned to_skip_ = 0;
};

}  // namespace pageferry

#include "core/transfer/compare_queue.h"

#include <algorithm>

namespace pageferry {
namespace {

constexpr size_t kMostPieces = 4 * kMaxBatchChunks;
constexpr uint64_t kMostReadyBlocks = 4 * kChunkBlocks;
// Fewer blocks than this are compared sooner than another thread could wake.
constexpr int kFewBlocks = 16;

}  // namespace

CompareQueue::CompareQueue(Channel channel) : channel_(channel) { entries_.reserve(kMostPieces); }

void CompareQueue::handle_diffed(const Batch& batch) {
  int doubtful = 0;
  int changed = 0;
  for (const Piece& piece : batch) {
    if (piece.compared) return;
    doubtful += std::popcount(piece.doubtful());
    changed += std::popcount(piece.changes.data | piece.changes.zeros);
  }
  learn(doubtful, changed);
}

bool CompareQueue::has_room() const {
  return entries_.size() + kMaxBatchChunks <= kMostPieces && ready_blocks_ < kMostReadyBlocks;
}

Comparison CompareQueue::begin(const Batch& batch) {
  PF_CHECK(has_room());
  Comparison comparison{channel_, next_serial_, batch};
  for (const Piece& piece : batch) entries_.push_back({next_serial_++, piece});
  return comparison;
}

void CompareQueue::finish(const Comparison& comparison) {
  int doubtful = 0;
  int changed = 0;
  uint64_t serial = comparison.first_serial;
  uint64_t were_ready = ready_pieces_;
  for (const Piece& piece : comparison.batch) {
    auto entry = std::ranges::lower_bound(entries_, serial, {}, &Entry::serial);
    if (entry != entries_.end() && entry->serial == serial) {
      doubtful += std::popcount(entry->piece.doubtful());
      changed += std::popcount(piece.doubtful());
      *entry = {serial, piece, true};
      ++ready_pieces_;
    }
    ++serial;
  }
  ready_blocks_ += changed;
  if (ready_pieces_ > were_ready) learn(doubtful, changed);
}

Batch CompareQueue::take(uint64_t room) {
  Batch batch;
  remove([&](const Entry& entry) {
    uint64_t blocks = std::popcount(entry.piece.doubtful());
    if (!entry.ready || batch.full() || (blocks > room && !batch.empty())) return false;
    batch.push_back(entry.piece);
    room -= std::min(room, blocks);
    return true;
  });
  return batch;
}

void CompareQueue::learn(int doubtful_blocks, int changed_blocks) {
  bool sparse = doubtful_blocks >= kFewBlocks && 2 * changed_blocks <= doubtful_blocks;
  sparseness_ = std::clamp(sparseness_ + (sparse ? 1 : -1), 0, kMostSparseness);
}

}  // namespace pageferry

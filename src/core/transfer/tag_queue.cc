#include "core/transfer/tag_queue.h"

#include <algorithm>

namespace pageferry {
namespace {

// So on data that is all new, asking costs under 1% of what it would.
constexpr unsigned kLongestBackoff = 127;

}  // namespace

BlockMask TagQueue::untagged(const Piece& piece) const {
  return piece.asked || piece.chunk < kept_limit_ ? 0 : piece.comparable & piece.doubtful();
}

bool TagQueue::lacks_tags(const Batch& batch) const {
  return std::ranges::any_of(batch, [&](const Piece& piece) { return untagged(piece) != 0; });
}

std::optional<wire::TagRequest> TagQueue::ask(const Batch& batch, uint64_t serial,
                                              Instant deadline) {
  if (!has_room() || !lacks_tags(batch)) return {};
  if (to_skip_ > 0) {
    --to_skip_;
    return {};
  }
  to_skip_ = backoff_;

  wire::TagRequest request{serial};
  for (const Piece& piece : batch) {
    if (untagged(piece) != 0) request.chunks.push_back({piece.chunk, untagged(piece)});
  }
  unsigned slot = std::countr_one(used_slots_);
  used_slots_ |= uint64_t{1} << slot;
  batches_[slot] = batch;
  for (Piece& piece : batches_[slot]) piece.asked = true;
  entries_.push_back({serial, deadline, slot});
  return request;
}

void TagQueue::handle_reply(uint64_t serial) {
  auto entry = std::ranges::find(entries_, serial, &Entry::serial);
  if (entry == entries_.end()) return;
  for (Piece& piece : batches_[entry->slot]) piece.answered = true;
  make_ready(*entry);
}

Instant TagQueue::handle_time(Instant now) {
  Instant next = kNever;
  for (Entry& entry : entries_) {
    if (entry.deadline <= now) make_ready(entry);
    next = std::min(next, entry.deadline);
  }
  return next;
}

Batch TagQueue::take() {
  auto found = std::ranges::find(entries_, kNever, &Entry::deadline);
  PF_CHECK(found != entries_.end());
  Entry entry = *found;
  entries_.erase(found);
  forget(entry);
  return batches_[entry.slot];
}

void TagQueue::handle_outcome(bool patched) {
  backoff_ = patched ? 0 : std::min(backoff_ + 1, kLongestBackoff);
  if (patched) to_skip_ = 0;
}

void TagQueue::make_ready(Entry& entry) {
  if (std::exchange(entry.deadline, kNever) != kNever) ++ready_;
}

void TagQueue::forget(const Entry& entry) {
  used_slots_ &= ~(uint64_t{1} << entry.slot);
  if (entry.deadline == kNever) --ready_;
}

}  // namespace pageferry

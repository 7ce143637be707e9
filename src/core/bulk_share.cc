#include "core/bulk_share.h"

#include <algorithm>
#include <bit>

#include "core/intake.h"

namespace pageferry {
namespace {

// A lane that wakes this late for its turn does not lose it.
constexpr Duration kLeeway = 50us;
// A queue is waited out, all but this much, which keeps the link busy.
constexpr Duration kUsualWait = 40us;
// No sound count of the rivals' bytes jumps further, either way.
constexpr uint64_t kLargestStep = 16 * kMiB;

}  // namespace

void BulkShare::handle_rivals(const std::optional<wire::Rivals>& rivals, Rate link, Instant now) {
  introduced_by_ = {};
  if (rivals && rivals_) {
    // Lanes overtake each other, and a restarted destination counts from nothing again.
    uint64_t behind = rivals_->urgent_bytes - rivals->urgent_bytes;
    if (behind > 0 && behind <= kLargestStep) return;
    uint64_t more = rivals->urgent_bytes - rivals_->urgent_bytes;
    if (more > 0 && more <= kLargestStep) book(link.time_for(more), now);
  }
  rivals_ = rivals;
}

Duration BulkShare::handle_sent(Channel channel, uint64_t bytes, Rate link, Duration round_trip,
                                Instant now) {
  bool bulk = channel == Channel::kBulk;
  // After a pause, one frame finds out who else is sending, and lets them know of us.
  if (bulk && now >= std::exchange(known_until_, now + kSendingFor))
    introduced_by_ = now + 2 * round_trip;
  return book(rivals_ ? link.time_for(bulk ? bytes * rivals_->senders : bytes) : 0s, now);
}

void BulkShare::handle_report(Duration place, Instant started) {
  origins_[report_count_++ % origins_.size()] = rivals_ ? started - place : Instant();
}

Instant BulkShare::booked_until() const {
  if (!rivals_) return {};
  return std::max(counted_until_, std::ranges::min(origins_) + booked_ - kUsualWait);
}

uint64_t BulkShare::most_blocks() const {
  return rivals_ ? std::bit_floor((2 * kChunkBlocks - 1) / rivals_->senders) : kChunkBlocks;
}

Duration BulkShare::book(Duration time, Instant now) {
  counted_until_ = std::max(counted_until_, now - kLeeway) + time;
  return std::exchange(booked_, booked_ + time);
}

}  // namespace pageferry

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
// After a pause, one frame goes alone. It finds out who else is sending and what they have queued,
// and lets them know of us. If it meets a long queue, the next goes alone too. One that is stuck is
// not waited for.
constexpr Duration kStaleAfter = 3ms;
constexpr Duration kLongQueue = 250us;
constexpr Duration kLongestScouting = 5ms;
// No sound count of the rivals' bytes jumps further, either way.
constexpr uint64_t kLargestStep = 16 * kMiB;

}  // namespace

void BulkShare::handle_rivals(const std::optional<wire::Rivals>& rivals, Rate link, Instant now) {
  if (rivals && rivals_) {
    // Lanes overtake each other, and a restarted destination counts from nothing again.
    uint64_t behind = rivals_->urgent_bytes - rivals->urgent_bytes;
    if (behind > 0 && behind <= kLargestStep) return;
    uint64_t more = rivals->urgent_bytes - rivals_->urgent_bytes;
    if (more > 0 && more <= kLargestStep) book(link.time_for(more), now);
  }
  rivals_ = rivals;
}

Duration BulkShare::handle_sent(Channel channel, uint64_t bytes, Rate link, Instant now) {
  bool bulk = channel == Channel::kBulk;
  if (bulk && now >= last_bulk_ + (rivals_ ? kStaleAfter : kSendingFor))
    scout_until_ = now + kLongestScouting;
  if (bulk) last_bulk_ = now;
  return book(rivals_ ? link.time_for(bulk ? bytes * rivals_->senders : bytes) : 0s, now);
}

void BulkShare::handle_report(Channel channel, Duration place, Instant sent, Instant started,
                              Instant now) {
  Instant origin = rivals_ ? started - place : Instant();
  origins_[report_count_++ % origins_.size()] = origin;
  if (channel != Channel::kBulk || scout_until_ == Instant()) return;
  origins_.fill(origin);
  scout_until_ = {};
  bool met_faults = rivals_ && started - sent > kLongQueue;
  last_bulk_ = met_faults ? Instant() : now;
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

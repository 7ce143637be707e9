#include "core/link/bulk_share.h"

#include <algorithm>
#include <bit>

#include "core/link/intake.h"

namespace pageferry {
namespace {

// A lane that wakes this late for its turn does not lose it.
constexpr Duration kLeeway = 50us;
// A queue is waited out, all but this much, which keeps the link busy.
constexpr Duration kUsualWait = 40us;
// After a pause, one frame goes alone. It finds out who else is sending, and lets them know of us.
// One that is stuck is not waited for.
constexpr Duration kLongestScouting = 5ms;
// No sound count of the faults' bytes jumps further, either way.
constexpr uint64_t kLargestStep = 16 * kMiB;
// What is due may be a guess, so one piece of news holds bulk back for no more than this much.
constexpr uint64_t kLongestHold = 4 * kMiB;
// However much is due, the sources of a storm hold the rest back before this much is queued.
constexpr uint64_t kLongestQueue = 32 * kMiB;
// The last rival may leave a queue too short for the pacer to wait out. It drains while this much
// is sent, and until then frames stay small, to leave room for it.
constexpr uint64_t kAftermath = 64 * kMiB;

}  // namespace

// Faults are reckoned to take the link from when they are announced. But their source may be late
// or slow, and a reckoning drifts. What the destination still waits for sets it right: no more than
// that is yet to cross the link, and no more than a round trip's worth of it has crossed since.
void BulkShare::handle_rivals(const std::optional<wire::Rivals>& rivals, Rate link,
                              Duration round_trip, Instant now) {
  uint64_t more = rivals && rivals_ ? rivals->urgent_bytes - rivals_->urgent_bytes : 0;
  // Lanes overtake each other, and a restarted destination counts from nothing again.
  if (more != 0 && -more <= kLargestStep) return;
  rivals_ = rivals;
  if (!rivals) return;
  aftermath_ = kAftermath;

  Duration reckoned = std::max<Duration>(faults_until_ - now, 0s);
  Duration left = reckoned + link.time_for(more <= kLargestStep ? more : 0);
  Duration due = link.time_for(std::min(rivals->due_bytes, kLongestQueue));
  due_until_ = now + due;
  left = std::min(left, due);
  held_until_ =
      std::max(held_until_, now + std::min(due - round_trip, link.time_for(kLongestHold)));
  faults_until_ = now + left;
  if (left != reckoned) book(left - reckoned, now);
}

Duration BulkShare::handle_sent(uint64_t bytes, Rate link, Instant now) {
  if (now >= std::exchange(last_bulk_, now) + kSendingFor) scout_until_ = now + kLongestScouting;
  aftermath_ -= std::min(aftermath_, bytes);
  // All senders are held until the same instant, so none may make up for that wait.
  Instant earliest = std::max(held_until_, now - kLeeway);
  return book(rivals_ ? link.time_for(bytes * rivals_->senders) : 0s, earliest);
}

void BulkShare::handle_report(Duration place, Instant started, Instant now) {
  Instant origin = rivals_ ? started - place : Instant();
  origins_[report_count_++ % origins_.size()] = origin;
  if (!is_scouting()) return;
  origins_.fill(origin);
  scout_until_ = {};
  last_bulk_ = now;
}

Instant BulkShare::booked_until() const {
  if (!rivals_) return {};
  return std::max({held_until_, counted_until_, std::ranges::min(origins_) + booked_ - kUsualWait});
}

uint64_t BulkShare::most_blocks() const {
  if (!rivals_) return aftermath_ > 0 ? kChunkBlocks / 2 : kChunkBlocks;
  return std::bit_floor((2 * kChunkBlocks - 1) / rivals_->senders);
}

Duration BulkShare::book(Duration time, Instant earliest) {
  counted_until_ = std::max(counted_until_, earliest) + time;
  return std::exchange(booked_, booked_ + time);
}

}  // namespace pageferry

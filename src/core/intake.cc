#include "core/intake.h"

#include <algorithm>
#include <bit>

namespace pageferry {
namespace {

constexpr Duration kSendingFor = 20ms;
// A page may need few of its bytes, or take very long. So only this much is announced when faults
// happen, and the rest as it comes.
constexpr uint64_t kMostAnnounced = 4 * kMiB;
// A lane that wakes this late for its turn does not lose it.
constexpr Duration kLeeway = 100us;

}  // namespace

void Intake::handle_fault(Berth id, uint64_t page_bytes) {
  Member& member = members_[id];
  uint64_t bytes = std::min(page_bytes, kMostAnnounced - member.announced_bytes);
  member.announced_bytes += bytes;
  announce(member, bytes);
}

void Intake::handle_data(Berth id, Channel channel, uint64_t bytes, Instant now) {
  Member& member = members_[id];
  if (bytes > 0) member.sending_until = now + kSendingFor;
  if (channel != Channel::kUrgent) return;
  uint64_t expected = std::min(bytes, member.announced_bytes);
  member.announced_bytes -= expected;
  announce(member, bytes - expected);
}

std::optional<wire::Rivals> Intake::rivals(Berth id, Instant now) {
  const Member& self = members_[id];
  wire::Rivals rivals{.senders = 1, .urgent_bytes = self.rival_bytes};
  bool other_hosts = false;
  for (const auto& [other_id, other] : members_) {
    if (other_id == id || other.sending_until <= now) continue;
    ++rivals.senders;
    other_hosts |= other.peer != self.peer;
  }
  return other_hosts ? std::optional(rivals) : std::nullopt;
}

void Intake::announce(const Member& member, uint64_t bytes) {
  for (auto& [id, other] : members_) {
    if (other.peer != member.peer) other.rival_bytes += bytes;
  }
}

void BulkShare::handle_rivals(const std::optional<wire::Rivals>& rivals, Rate link, Instant now) {
  if (!rivals || !rivals_) {
    rivals_ = rivals;
    return;
  }
  // Lanes overtake each other, and a restarted destination counts from nothing again.
  uint64_t behind = rivals_->urgent_bytes - rivals->urgent_bytes;
  if (behind > 0 && behind <= 2 * kMostAnnounced) return;
  uint64_t more = rivals->urgent_bytes - rivals_->urgent_bytes;
  if (more > 0) handle_sent(Channel::kUrgent, std::min(more, kMostAnnounced), link, now);
  rivals_ = rivals;
}

void BulkShare::handle_sent(Channel channel, uint64_t bytes, Rate link, Instant now) {
  if (!rivals_) return;
  uint64_t cost = channel == Channel::kBulk ? bytes * rivals_->senders : bytes;
  next_turn_ = std::max(next_turn_, now - kLeeway) + link.time_for(cost);
}

uint64_t BulkShare::most_blocks() const {
  return rivals_ ? std::bit_floor((2 * kChunkBlocks - 1) / rivals_->senders) : kChunkBlocks;
}

}  // namespace pageferry

#include "core/link/intake.h"

#include <algorithm>

namespace pageferry {
namespace {

// Faults are announced this far ahead of their bytes at most, since a page may take very long, and
// in steps that are worth a frame.
constexpr uint64_t kMostAhead = 4 * kMiB;
constexpr uint64_t kLeastStep = 64 * kKiB;
// With this much still to come, each frame is news. Less is too little to pile up much bulk.
constexpr uint64_t kNotableDue = 512 * kKiB;
// A sender that is silent while faults fill the link is only waiting, and will be back with all the
// others. It keeps its share, unless it has let this much of their bulk go by.
constexpr uint64_t kMissedTurns = 8 * kMiB;

}  // namespace

void Intake::join(AttemptId id, std::string_view peer, Hooks destination) {
  members_[id] = {.peer = std::string(peer), .destination = std::move(destination)};
}

void Intake::handle_fault(AttemptId id, uint64_t page_bytes, Instant now) {
  if (!members_.contains(id)) return;
  Member& member = members_[id];
  if (member.destination.waiting_pages() <= 1) {
    Spell last = std::exchange(member.spell, {});
    double need = last.page_bytes > 0 ? 1.0 * last.received_bytes / last.page_bytes : member.need;
    member.need += (std::min(1.0, need) - member.need) / 8;
  }
  member.spell.page_bytes += page_bytes;
  member.spell.largest_page = std::max(member.spell.largest_page, page_bytes);
  announce(member, now);
}

void Intake::handle_data(AttemptId id, Channel channel, uint64_t bytes, Instant now) {
  if (!members_.contains(id)) return;
  Member& member = members_[id];
  uint64_t& due_bytes = member.spell.due_bytes;
  if (due_bytes > 0 && member.destination.waiting_pages() == 0) due_bytes = 0;
  if (bytes == 0) return;
  if (channel == Channel::kBulk) bulk_bytes_ += bytes;
  member.sending_until = now + kSendingFor;
  member.bulk_seen = bulk_bytes_;
  if (channel != Channel::kUrgent) return;
  member.spell.received_bytes += bytes;
  announce(member, now);
}

std::optional<wire::Rivals> Intake::rivals(AttemptId id, Instant now) const {
  auto self = members_.find(id);
  if (self == members_.end()) return {};
  uint64_t senders = 1, due_bytes = 0;
  bool other_hosts = false;
  for (const auto& [other_id, other] : members_) {
    if (now < other.spell.stuck_at) due_bytes += other.spell.due_bytes;
    if (other_id == id || other.sending_until <= now) continue;
    ++senders;
    other_hosts |= other.peer != self->second.peer;
  }
  if (!other_hosts) return {};
  return wire::Rivals{senders, urgent_bytes_, due_bytes};
}

// A page that only has to be patched needs few of its bytes. Too high a guess leaves the link idle,
// but too low a one puts bulk ahead of a fault, so it errs on the high side.
void Intake::announce(Member& member, Instant now) {
  Spell& spell = member.spell;
  auto guess = static_cast<uint64_t>(std::min(1.0, 2 * member.need) * spell.page_bytes);
  spell.due_bytes = guess - std::min(guess, spell.received_bytes);
  // Asking takes the Destination's lock, which a storm of loans has no time for.
  if (spell.due_bytes > 0) {
    spell.due_bytes =
        std::min(spell.due_bytes, member.destination.waiting_pages() * spell.largest_page);
  }
  spell.stuck_at = now + kSendingFor;
  uint64_t total = spell.received_bytes + std::min(spell.due_bytes, kMostAhead);
  bool more = total >= spell.announced_bytes + kLeastStep;
  if (more) urgent_bytes_ += total - std::exchange(spell.announced_bytes, total);

  for (auto& [id, other] : members_) {
    if (now < other.sending_until && bulk_bytes_ < other.bulk_seen + kMissedTurns)
      other.sending_until = now + kSendingFor;
    std::optional<wire::Rivals> news = rivals(id, now);
    if (news && (more || news->due_bytes >= kNotableDue)) other.destination.tell(*news);
  }
}

}  // namespace pageferry

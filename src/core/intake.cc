#include "core/intake.h"

#include <algorithm>

namespace pageferry {
namespace {

// Faults are announced this far ahead of their bytes at most, since a page may take very long, and
// in steps that are worth a frame.
constexpr uint64_t kMostAhead = 4 * kMiB;
constexpr uint64_t kLeastStep = 64 * kKiB;

}  // namespace

void Intake::join(Berth id, std::string_view peer, Listener listener) {
  members_[id] = {.peer = std::string(peer), .listener = std::move(listener)};
}

void Intake::handle_fault(Berth id, uint64_t page_bytes, size_t waiting_pages, Instant now) {
  Member& member = members_[id];
  if (waiting_pages <= 1) {
    Spell last = std::exchange(member.spell, {});
    double need = last.page_bytes > 0 ? 1.0 * last.received_bytes / last.page_bytes : member.need;
    member.need += (std::min(1.0, need) - member.need) / 8;
  }
  member.spell.page_bytes += page_bytes;
  announce(member, now);
}

void Intake::handle_data(Berth id, Channel channel, uint64_t bytes, Instant now) {
  if (bytes == 0) return;
  Member& member = members_[id];
  member.sending_until = now + kSendingFor;
  if (channel != Channel::kUrgent) return;
  member.spell.received_bytes += bytes;
  announce(member, now);
}

std::optional<wire::Rivals> Intake::rivals(Berth id, Instant now) const {
  auto self = members_.find(id);
  if (self == members_.end()) return {};
  wire::Rivals rivals{.senders = 1, .urgent_bytes = self->second.rival_bytes};
  bool other_hosts = false;
  for (const auto& [other_id, other] : members_) {
    if (other_id == id || other.sending_until <= now) continue;
    ++rivals.senders;
    other_hosts |= other.peer != self->second.peer;
  }
  return other_hosts ? std::optional(rivals) : std::nullopt;
}

// A page that only has to be patched needs few of its bytes. Too high a guess leaves the link idle,
// but too low a one puts bulk ahead of a fault, so it errs on the high side.
void Intake::announce(Member& member, Instant now) {
  Spell& spell = member.spell;
  auto guess = static_cast<uint64_t>(std::min(1.0, 2 * member.need) * spell.page_bytes);
  uint64_t total = std::clamp(guess, spell.received_bytes, spell.received_bytes + kMostAhead);
  if (total < spell.announced_bytes + kLeastStep) return;
  uint64_t bytes = total - std::exchange(spell.announced_bytes, total);

  for (auto& [id, other] : members_) {
    if (&other == &member) continue;
    other.rival_bytes += bytes;
    if (other.sending_until <= now) continue;
    if (std::optional<wire::Rivals> news = rivals(id, now)) other.listener(*news);
  }
}

}  // namespace pageferry

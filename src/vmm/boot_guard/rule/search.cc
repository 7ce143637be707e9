#include "vmm/boot_guard/rule/search.h"

#include <algorithm>
#include <span>
#include <vector>

#include "base/planted.h"

namespace pageferry::boot_rule {
namespace {

struct Hop {
  Referral asked;
  Referral next;
};

Referral referral_by(const vmm::Departure& left) {
  return {.move = left.move, .peer = left.peer, .address = left.address, .is_lead = left.is_lead()};
}

// Has the first other host on the circle that is willing turn its record to this host.
void open_circle(std::span<const Hop> circle, const vmm::Departure& own, OtherHosts& hosts) {
  for (const auto& [asked, next] : circle) {
    if (next.move == own.move) continue;
    hosts.ask_again(asked, next.move);
    const Answer again = hosts.ask_again(asked, std::nullopt);
    if (again.kind != Answer::Kind::kSentOn || again.next != next) return;
  }
}

std::optional<std::string> find_doubt(const Presence& presence) {
  if (!presence.has_heard_all && !PF_BUG(unheard_vmm_is_denied))
    return presence.has_heard_all.error().message;
  if (presence.former_vmm_may_attach)
    return "a VMM that has had it lives there, and is not attached";
  if (presence.was_moving || presence.is_moving) return "a move of it is open there";
  if (presence.may_still_run) return "its VMM there has yet to discard it; end that VMM";
  if (!presence.left) return presence.left.error().message;
  return {};
}

}  // namespace

bool has_no_copy(const Presence& presence) { return !presence.runs && !find_doubt(presence); }

Answer answer(const Presence& presence) {
  using enum Answer::Kind;
  if (presence.runs) return {kRuns};
  if (std::optional<std::string> doubt = find_doubt(presence)) return {kNotYet, *doubt};
  const std::optional<vmm::Departure>& left = *presence.left;
  if (!left) return {kNotHere};
  if (left->address.empty()) return {kNever, "it does not know where it is"};
  return {.kind = kSentOn, .next = referral_by(*left)};
}

Finding search(const vmm::Departure& left, OtherHosts& hosts) {
  using enum Finding::Kind;
  std::vector<Hop> way;
  bool follows_a_lead = false;
  for (Referral to = referral_by(left);;) {
    const Answer said = hosts.ask(to);
    if (said.kind == Answer::Kind::kNotHere) return {kNowhere};
    if (said.kind == Answer::Kind::kRuns)
      return {kRuns, fmt::format("has moved to {} and runs there", to.peer)};
    const bool is_dead_end = said.kind != Answer::Kind::kSentOn || hosts.is_out_of_time();
    if (is_dead_end && follows_a_lead) return {kNowhere};
    if (is_dead_end) {
      return {kUnknown,
              fmt::format("was sent to {}, which has not ruled that out: {}", to.peer, said.why)};
    }
    // A VM that has come round, or was lost on its way back, leaves a circle. No host on that has
    // said no, and so none has noted the asker.
    if (auto first = std::ranges::find(way, said.next, &Hop::next); first != way.end()) {
      open_circle({first, way.end()}, left, hosts);
      return {kNowhere};
    }
    way.push_back({to, said.next});
    follows_a_lead |= said.next.is_lead;
    to = said.next;
  }
}

}  // namespace pageferry::boot_rule

#pragma once

#include <algorithm>

#include "fleet/host.h"

// What the intent says of a host.
namespace pageferry::fleet {

inline const v1::Mark& mark_of(const v1::Intent& intent, const std::string& host) {
  auto found = intent.marks().find(host);
  return found == intent.marks().end() ? v1::Mark::default_instance() : found->second;
}

inline bool is_called_dead(const v1::Intent& intent, const std::string& host) {
  return std::ranges::count(intent.dead(), host) > 0;
}

// It is being emptied, is empty, or is rebooting.
inline bool is_out(const v1::Mark& mark) { return mark.drain() || mark.turn(); }

// An offer counts too, until the host is known not to have taken it.
inline bool may_hold_grant(const v1::Mark& mark) {
  return !mark.granted_boot().empty() || mark.grant() != 0;
}

// It only stands for its own removal.
inline bool is_blank(const v1::Mark& mark) {
  return !mark.cordoned() && !is_out(mark) && !may_hold_grant(mark);
}

// It has been allowed to reboot, and may yet do so.
inline bool may_reboot(const v1::Mark& mark, const Host& host) {
  return !mark.granted_boot().empty() && mark.granted_boot() == host.facts.boot_id() &&
         !mark.steady();
}

// The host's disk has that very grant.
inline bool keeps_grant(const v1::Mark& mark, const Host& host) {
  return host.granted && host.grant == mark.grant();
}

inline bool has_rebooted(const v1::Mark& mark, const Host& host) {
  return !mark.granted_boot().empty() && mark.granted_boot() != host.facts.boot_id();
}

inline void note_counted(const Host& host, v1::Mark& mark) {
  mark.clear_counted();
  for (const Ended& ended : host.ended) mark.add_counted(ended.digest);
}

inline bool has_only_an_offer(const v1::Mark& mark) {
  return mark.granted_boot().empty() && mark.grant() != 0;
}

// This term has offered it that grant, its disk has yet to take it, and it is still wanted.
inline bool is_offered(const v1::Mark& mark, const Host& host) {
  return has_only_an_offer(mark) && mark.grant() == host.untold_grant && !mark.steady();
}

inline bool is_active(const v1::Rollout& rollout) {
  return rollout.state() == v1::Rollout::STATE_RUNNING ||
         rollout.state() == v1::Rollout::STATE_PAUSED;
}

inline bool awaits_rollout(const v1::Intent& intent, const std::string& host) {
  return is_active(intent.rollout()) && intent.unpatched().contains(host);
}

// A rollout that has ended without a host still counts its moves and its reboot.
inline bool counts_for_rollout(const v1::Intent& intent, const std::string& host) {
  return intent.rollout().state() != v1::Rollout::STATE_ABORTED &&
         intent.unpatched().contains(host);
}

// A drain's cap goes before the rollout's. Null if the host's moves have none.
inline const v1::PostcopyCap* postcopy_cap_of(const v1::Intent& intent, const std::string& host) {
  const v1::Mark& mark = mark_of(intent, host);
  const v1::RolloutPlan& plan = intent.rollout().plan();
  if (mark.has_postcopy_cap()) return &mark.postcopy_cap();
  bool by_rollout = mark.turn() && is_active(intent.rollout());
  return by_rollout && plan.has_postcopy_cap() ? &plan.postcopy_cap() : nullptr;
}

// Whether the host `to` has lost a VM of this drain of `from`, or could not start one.
inline bool has_harmed_a_vm(const v1::Intent& intent, const Host& from, const std::string& to) {
  return from.crashed_destinations.contains(to) ||
         std::ranges::count(mark_of(intent, from.name).losses(), to, &v1::Loss::lost_by) > 0;
}

inline bool is_within_a_year(double seconds) { return seconds >= 0 && seconds <= 365 * 86400; }

inline Result<> validate(const v1::PostcopyCap& cap) {
  if (is_within_a_year(cap.max_postcopy_s()) && is_within_a_year(cap.deadline_s())) return {};
  return fail(Error::Kind::kInvalid, "a cap on postcopy and its deadline lie between 0 and a year");
}

}  // namespace pageferry::fleet

#include "core/ownership/staleness.h"

#include <algorithm>

#include "base/planted.h"
#include "core/ownership/attempts.h"

namespace pageferry::ownership {
namespace {

using Error::Kind::kRefused;

bool is_later_move_of_it(const Move& other, const Move& copy) {
  const bool are_known = other.vmm_ticket != Ticket{} && copy.vmm_ticket != Ticket{};
  return copy.began_before(other) && (!are_known || other.vmm_ticket == copy.vmm_ticket);
}

// Another host has begun to send the VM here. That could be a clash of names, so it refuses an
// operator's order, but ends no copy.
bool suggests_stale(const Move& other, const Move& copy) {
  // A copy at a destination may itself be why that move has found no VMM.
  bool has_begun_here =
      (other.vmm != 0 || copy.role == Role::kDestination) && !other.is_managed && !copy.is_managed;
  return other.id != copy.id && is_later_move_of_it(other, copy) &&
         (has_begun_here || other.outcome == Outcome::kLost);
}

bool is_shown_stale(const Move& copy, std::span<const Move> others) {
  return std::ranges::any_of(others, [&](const Move& other) { return shows_stale(other, copy); });
}

bool may_be_stale(const Move& copy, std::span<const Move> others) {
  return std::ranges::any_of(others, [&](const Move& one) { return suggests_stale(one, copy); });
}

std::unexpected<Error> refuse_as_stale(const Move& copy) {
  return fail(kRefused, "{} has run on this host since, so this copy is stale; abandon {:016x}",
              copy.vm, copy.id.value);
}

}  // namespace

bool shows_stale(const Move& other, const Move& copy) {
  return is_later_move_of_it(other, copy) &&
         (other.role == Role::kSource || other.phase == Phase::kPostcopy ||
          other.outcome == Outcome::kCompleted);
}

bool has_run_since(const Move& copy, const Evidence& evidence) {
  // A VMM that is leaving may be one that the VM left long ago, so its migration has to show it.
  auto runs_it = [&](const AttachedVmm& vmm) {
    return vmm.id != copy.vmm && vmm.state == AttachedVmm::State::kRunning;
  };
  return copy.vm_started_since_pause ||
         (evidence.saved && evidence.saved->vm_started_since_pause) ||
         (!copy.is_managed && evidence.boot_is_noted) ||
         std::ranges::any_of(evidence.vmms, runs_it) || is_shown_stale(copy, evidence.under_way) ||
         is_shown_stale(copy, evidence.history);
}

Result<> check_may_revive(const Move& copy, const Evidence& evidence, ManagersEvidence manager) {
  // If libvirt calls that another domain, the operator knows better than its name.
  if (copy.has_ended() || manager.runs_another_vm) return {};
  if (has_run_since(copy, evidence) || may_be_stale(copy, evidence.history) ||
      manager.has_booted_it)
    return refuse_as_stale(copy);
  return {};
}

Result<> check_may_take_over(const Move& copy, Stage stage, const TakeOverEvidence& evidence) {
  // The handover refuses those, and no stage goes back.
  if (copy.role != Role::kDestination || stage >= Stage::kHandedOver) return {};
  if (PF_BUG(take_over_after_a_boot)) return {};
  const std::optional<Move>& saved = evidence.saved;
  if ((saved && saved->vm_started_since_pause) || evidence.boot_is_noted)
    return refuse_as_stale(copy);
  // An old or empty disk may lack a later attempt.
  const std::optional<AttemptId>& last = evidence.last_attempt;
  bool is_last = last == copy.attempt;
  bool lacks_last = last && !is_last && (!saved || saved->attempt != last);
  AttemptId earlier = is_last && saved ? saved->attempt : AttemptId{};
  if (lacks_last || may_have_been_overtaken(copy, saved, earlier)) {
    return fail(kRefused, "another attempt may have run {} here, so this copy may be stale",
                copy.vm);
  }
  if (std::ranges::any_of(evidence.vmms, &AttachedVmm::has_vm) ||
      is_shown_stale(copy, evidence.listed) || may_be_stale(copy, evidence.listed))
    return refuse_as_stale(copy);
  return {};
}

const Move* find_left_paused(VmmId vmm, std::span<const Move> moves) {
  auto found = std::ranges::find_if(moves, [&](const Move& move) {
    return move.still_paused && move.vmm == vmm && !is_shown_stale(move, moves);
  });
  return found != moves.end() ? &*found : nullptr;
}

bool may_resume_again(const Move& ended, VmmId vmm, std::span<const Move> listed) {
  return !ended.runs_twice && vmm == ended.vmm && !is_shown_stale(ended, listed);
}

bool is_outdated_by_boot(const Move& saved, VmmId booter, std::span<const Record> under_way) {
  if (PF_BUG(boot_is_not_saved)) return false;
  // Another attempt may yet come to a destination that does not know the ending.
  bool may_yet_come =
      saved.role == Role::kDestination && (saved.kept_in || saved.outcome == Outcome::kUnknown);
  return (!saved.has_ended() || may_yet_come) && saved.vmm != booter &&
         !is_before_pause(saved, under_way);
}

bool is_before_pause(const Move& saved, std::span<const Record> under_way) {
  return !saved.kept_in && std::ranges::any_of(under_way, [&](const Record& record) {
    return record.id == saved.id && record.source_has_paused == 0;
  });
}

bool has_taken_vm_in(const Record& move) {
  return move.role == Role::kDestination &&
         (move.stage == Stage::kHandedOver || move.stage == Stage::kCompleted);
}

bool may_hold_copy(const Record& move) {
  return !has_ended(move.stage) && (move.role == Role::kSource || move.stage >= Stage::kPaused);
}

bool has_kept_vm_here(const Record& move) {
  bool was_lost_here = move.stage == Stage::kLost && !move.may_have_told_of_pause();
  return move.role == Role::kSource && (stays_at_source(move.stage) || was_lost_here);
}

}  // namespace pageferry::ownership

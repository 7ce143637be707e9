#include "core/ownership/answers.h"

#include <algorithm>

#include "base/planted.h"

namespace pageferry::ownership {

using Error::Kind::kRefused;
using wire::Refusal;

Result<> check_has_no_vm(std::string_view peer, const Answer& answer, AttemptId left) {
  const auto& [there, rejection] = answer;
  if (rejection.refusal == Refusal::kHasRunSince && !PF_BUG(detour_after_a_boot))
    return fail(kRefused, "{}: {}", peer, rejection.reason.view());
  bool rules_copy_out = there ? there->stage >= Stage::kPaused || there->lacks_state
                              : rejection.refusal == Refusal::kNoRecord;
  if (left != AttemptId{} && !rules_copy_out) {
    return fail(kRefused,
                "{0} may still hold a copy of the VM, which a take-over there would run too; try "
                "again once {0} answers, or power it off and use take-back first",
                peer);
  }
  if (rejection.refusal == Refusal::kJustRestarted) {
    return fail(kRefused, "{}: {}, and may run this VM; continue or end that VMM, and try again",
                peer, rejection.reason.view());
  }
  if (!there || there->stage < Stage::kPaused || stays_at_source(there->stage) || there->is_unsure)
    return {};
  if (there->stage == Stage::kLost)
    return fail(kRefused, "{} may have run the VM, so this copy is stale; abandon it", peer);
  return fail(kRefused, "{0} answers, and has the VM; retry with {0} as the destination", peer);
}

// Only an arrival says where the VM is, or a later migration from here, or the note of what this
// host has shown. Otherwise one that stayed has gone with its VMM, who knows when.
Conclusion work_out_ending(const Move& saved, const EndingEvidence& evidence) {
  using enum Conclusion::Kind;
  // An operator has closed it. The call was only to end the destination's wait.
  if (saved.has_ended()) return {evidence.told ? kNeverKnown : kAskAgain};

  const Move& noted = evidence.noted;
  if (noted.has_stayed() && !noted.still_paused && !noted.runs_twice)
    return {kStayed, noted.outcome == Outcome::kCancelled, "has noted that the VM stayed"};

  // A VMM takes a new ledger only for a VM that has stayed.
  auto is_proof = [&](const Move& other) {
    return other.role == Role::kSource && saved.vmm != 0 && other.vmm == saved.vmm &&
           saved.began_before(other);
  };
  auto tells_of_cancel = [&](const Move& other) {
    return is_proof(other) && other.follows_cancelled == saved.id;
  };
  if (std::ranges::any_of(evidence.history, is_proof)) {
    bool was_cancelled = evidence.told == Stage::kCancelled || evidence.cancel_was_shown ||
                         std::ranges::any_of(evidence.history, tells_of_cancel);
    return {kStayed, was_cancelled, "the VM has begun a later move from here"};
  }
  if (evidence.told == Stage::kCompleted) return {kArrived};
  // A move that this agent has picked up may be saved only when it ends.
  return {!evidence.told || evidence.vmm_has_moved_on ? kAskAgain : kNeverKnown};
}

}  // namespace pageferry::ownership

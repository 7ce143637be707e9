#include "core/ownership/routing.h"

#include <algorithm>

#include "base/planted.h"
#include "core/ownership/staleness.h"
#include "wire/reasons.h"

namespace pageferry::ownership {
namespace {

using wire::Purpose;
using wire::Refusal;

Route admit(const wire::Hello& hello, std::string_view peer, const CallEvidence& evidence) {
  std::vector<Record> records;
  records.reserve(evidence.under_way.size());
  for (const CallEvidence::Attempt& attempt : evidence.under_way) records.push_back(attempt.record);
  return route_hello(hello, peer, records, to_past(evidence.saved));
}

bool has_run_here(const CallEvidence& evidence) {
  return !PF_BUG(attempt_after_a_boot) && evidence.saved &&
         has_run_since(*evidence.saved, evidence.copy);
}

// A disk that has lost the record must not make this host forget a boot that it saw.
bool has_lost_boot(const CallEvidence& evidence) {
  return !PF_BUG(boot_is_lost_with_the_disk) && !evidence.saved && evidence.boot_was_shown;
}

wire::Reject refuse_as_stale(const wire::Hello& hello, const CallEvidence& evidence) {
  return reject_for(Refusal::kHasRunSince,
                    evidence.saved ? std::string_view(evidence.saved->vm) : hello.vm.view());
}

Verdict without_record(const wire::Hello& hello, bool is_welcome, const CallEvidence& evidence) {
  if (hello.purpose == Purpose::kQuery) {
    // The disk may have lost the record, and the source would then send the VM elsewhere.
    bool runs_it = std::ranges::count(evidence.stages, Stage::kHandedOver) > 0 ||
                   std::ranges::any_of(evidence.vmms, &AttachedVmm::has_vm);
    if (is_welcome && runs_it) return reject_for(Refusal::kHasRunSince, hello.vm.view());
    if (evidence.vmm_may_have_booted) return reject_for(Refusal::kJustRestarted);
  }
  // Without a record of that attempt, any VMM that has not attached may be the one.
  const std::optional<Move>& saved = evidence.saved;
  bool is_open = saved && saved->attempt == hello.attempt && !saved->has_ended();
  if (is_open ? evidence.saved_vmm_may_attach : evidence.any_vmm_may_attach)
    return reject_for(Refusal::kNoRecordYet);
  // Its VMM may have gone since, or moved the VM on. Only its source knows the attempt.
  if (evidence.arrival_was_shown)
    return wire::Status{.stage = Stage::kCompleted, .attempt = hello.attempt};
  return reject_for(Refusal::kNoRecord);
}

// A retry may come upon an earlier attempt, whose VMM was stalled and knows of no boot.
Verdict join(const wire::Hello& hello, JoinMigration which, const CallEvidence& evidence) {
  const auto& [record, followed] = evidence.under_way[which.index];
  if (hello.after && hello.may_begin && record.stage < Stage::kPaused && followed != *hello.after &&
      evidence.boot_was_shown)
    return reject_for(Refusal::kHasRunSince, hello.vm.view());
  return which;
}

Verdict tell_ending(const wire::Hello& hello, const CallEvidence& evidence) {
  const Move& ended = *evidence.saved;
  wire::Status ending = ending_of(ended);
  bool source_would_resume = hello.purpose == Purpose::kLane && !hello.after &&
                             ended.source_may_resume() && stays_at_source(ending.stage);
  if (source_would_resume && evidence.vmm_may_have_booted)
    return reject_for(Refusal::kMayHearOfBoot);
  // Any other ending forbids a retry by itself.
  if (hello.purpose == Purpose::kQuery && evidence.vmm_may_have_booted &&
      (stays_at_source(ending.stage) || ending.is_unsure))
    return reject_for(Refusal::kJustRestarted);
  if (ended.source_may_resume()) warn_of_later_run(ended, evidence.copy, ending);
  return ending;
}

Verdict begin(const wire::Hello& hello, const CallEvidence& evidence) {
  if (!hello.after) return BeginMigration{};
  bool was_lost = evidence.saved && evidence.saved->outcome == Outcome::kLost;
  if ((was_lost && !PF_BUG(attempt_after_the_vm_has_run)) || has_run_here(evidence) ||
      has_lost_boot(evidence))
    return refuse_as_stale(hello, evidence);
  if (evidence.vmm_may_have_booted && !is_last_word(hello.purpose) &&
      !PF_BUG(unheard_boot_is_not_awaited))
    return reject_for(Refusal::kJustRestarted);
  return BeginMigration{};
}

}  // namespace

bool is_routine(const wire::Hello& hello, std::string_view peer, const CallEvidence& evidence) {
  Route found = admit(hello, peer, evidence);
  return !hello.after && !std::holds_alternative<wire::Reject>(found) &&
         !std::holds_alternative<TellEnding>(found);
}

std::optional<LastWord> last_word_in(const wire::Hello& hello, std::string_view peer,
                                     const std::optional<Move>& saved) {
  if (!is_last_word(hello.purpose) || !saved || saved->peer != peer || !saved->awaits_last_word())
    return {};
  // An old disk may lack a later attempt, which may have run the VM.
  bool is_of_another = hello.attempt != AttemptId{} && hello.attempt != saved->attempt;
  return is_of_another ? LastWord::kAbandoned : LastWord::kHeard;
}

Verdict route(const wire::Hello& hello, std::string_view peer, bool is_welcome,
              const CallEvidence& evidence) {
  const std::optional<Move>& saved = evidence.saved;
  bool is_its_source = saved && saved->peer == peer;
  if (is_last_word(hello.purpose)) {
    // The source calls until it has an answer, and gets none before the disk has its word.
    if (is_its_source &&
        (saved->awaits_last_word() || (saved->source_has_ended && evidence.is_being_saved)))
      return wire::Reject{.reason = std::string_view("it is just recording that ending")};
  } else if (hello.after && !hello.may_begin) {
    // A source that is about to send the VM elsewhere asks so.
    if ((is_its_source && has_run_here(evidence)) || has_lost_boot(evidence))
      return refuse_as_stale(hello, evidence);
  }

  Route found = admit(hello, peer, evidence);
  if (const auto* rejection = std::get_if<wire::Reject>(&found)) {
    if (rejection->refusal != Refusal::kNoRecord) return *rejection;
    return without_record(hello, is_welcome, evidence);
  }
  if (const auto* which = std::get_if<JoinMigration>(&found)) return join(hello, *which, evidence);
  if (std::holds_alternative<TellEnding>(found)) return tell_ending(hello, evidence);
  if (std::holds_alternative<AnswerDryRun>(found)) return AnswerDryRun{};
  return begin(hello, evidence);
}

void warn_of_later_run(const Move& copy, const Evidence& evidence, wire::Status& refusal) {
  if (refusal.remark == Remark::kHasRunSince || !has_run_since(copy, evidence)) return;
  if (!PF_BUG(refusal_hides_a_boot)) refusal.remark = Remark::kHasRunSince;
  refusal.reason =
      std::string_view(fmt::format("{}; {}", wire::kHasRunHere, refusal.reason.view()));
}

}  // namespace pageferry::ownership

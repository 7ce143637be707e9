#include "core/ownership/attempts.h"

#include <algorithm>

#include "base/planted.h"

namespace pageferry::ownership {
namespace {

// For an attempt that is about to be shown in the place of one that has failed.
void inherit_marks(const Move& last, Ledger& ledger) {
  Marks& marks = ledger.marks();
  uint32_t& millionths = ledger.shown().millionths;
  millionths = std::max(millionths, last.progress.millionths);
  marks.passes_heard = std::max(marks.passes_heard, last.progress.passes);
  if (last.kept_in == Phase::kPostcopy) marks.was_owned = 1;
  if (last.kept_in != Phase::kPrecopy) marks.source_keeps_vm = 1;
  ledger.note_last_word(last.source_has_ended ? LastWord::kHeard : LastWord::kAwaited);
}

}  // namespace

bool can_be_superseded(const Record& attempt) {
  return attempt.role == Role::kDestination && attempt.stage != Stage::kHandedOver;
}

bool is_superseded(const Record& attempt, std::span<const Record> under_way,
                   const std::optional<Move>& saved) {
  if (!can_be_superseded(attempt)) return false;
  auto owns_it = [&](const Record& other) {
    return other.id == attempt.id && other.attempt != attempt.attempt &&
           (other.stage == Stage::kHandedOver || other.stage == Stage::kCompleted ||
            PF_BUG(any_attempt_supersedes));
  };
  std::optional<Past> past = to_past(saved);
  return std::ranges::any_of(under_way, owns_it) ||
         (past && past->has_run && past->attempt != attempt.attempt);
}

bool may_have_been_overtaken(const Move& attempt, const std::optional<Move>& saved,
                             AttemptId followed) {
  if (attempt.role != Role::kDestination || !saved) return false;
  // An old disk may lack that the one has taken the other's place.
  if (saved->attempt == followed && saved->outcome == Outcome::kNone) return false;
  return saved->attempt != attempt.attempt && !saved->has_stayed();
}

bool may_save(const Move& news, const std::optional<Move>& saved, bool is_inherited) {
  Past next = *to_past(news);
  if (!may_overwrite(to_past(saved), next)) return false;
  return !is_inherited || next.has_run ||
         !may_have_been_overtaken(news, saved, news.followed.value_or(AttemptId{}));
}

void follow_attempt(AttemptId after, const std::optional<Move>& saved, Ledger& ledger) {
  inherit_marks(saved.value_or(Move()), ledger);
  ledger.marks().source_keeps_vm = 1;
  ledger.marks().failed_attempt = after;
  if (ledger.never_ran() != AttemptId{}) return;  // The source has said which attempt counts.
  // One that has yielded to an operator or to the source's ending may have begun a resume.
  if (saved && saved->attempt == after && saved->has_stayed() && saved->awaits_last_word() &&
      !saved->source_has_ended)
    ledger.note_never_ran(after);
}

Result<NotedBoots> pick_up(Ledger& ledger, VmmId vmm, std::span<const Record> under_way,
                           std::optional<Move> saved, Instant now) {
  const Record record = ledger.record();
  if (saved && saved->source_has_ended) ledger.note_last_word(LastWord::kHeard);
  if (saved && saved->kept_in == Phase::kEnded && saved->attempt == record.attempt)
    ledger.note_last_word(LastWord::kAbandoned);
  // Another attempt has failed. Keep its marks, and ignore its ending.
  if (saved && saved->kept_in && saved->attempt != record.attempt) {
    inherit_marks(*saved, ledger);
    saved.reset();
  }
  if (std::optional<Stage> ending = PF_TRY(reattach(record, under_way, to_past(saved)))) {
    ledger.advance(*ending, now, saved->reason, saved->remark);
    // That has been shown already, and must not be open again while this VMM is discarded.
    if (saved->has_ended()) ledger.shown().ended = 1;
  }
  if (has_ended(record.stage) || record.may_have_told_of_pause() ||
      ledger.marks().source_keeps_vm != 0)
    return NotedBoots::kStand;
  if (!saved) return NotedBoots::kVoidInNote;
  return !saved->kept_in && saved->vmm == vmm ? NotedBoots::kVoidInHistory : NotedBoots::kStand;
}

void doubt_ledger(Ledger& ledger) { ledger.marks().source_keeps_vm = 1; }

}  // namespace pageferry::ownership

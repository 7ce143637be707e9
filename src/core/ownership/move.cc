#include "core/ownership/move.h"

namespace pageferry::ownership {
namespace {

constexpr std::pair<Stage, Outcome> kEndings[] = {{Stage::kCompleted, Outcome::kCompleted},
                                                  {Stage::kCancelled, Outcome::kCancelled},
                                                  {Stage::kFailed, Outcome::kFailed},
                                                  {Stage::kLost, Outcome::kLost}};

// A later attempt shows no earlier phase.
Phase phase_of(const Record& record, Marks& marks) {
  if (record.handed_over != kNever || marks.was_owned != 0) return Phase::kPostcopy;
  // A lane may be writing that mark.
  if (record.paused != kNever || std::atomic_ref(marks.source_keeps_vm) != 0)
    return Phase::kHandover;
  return record.stage == Stage::kPreparing ? Phase::kPrepare : Phase::kPrecopy;
}

void add_ending(const Summary& summary, LastWord word, Move& move) {
  Stage stage = summary.record.stage;
  Phase last_phase = std::exchange(move.phase, Phase::kEnded);
  for (auto [ending, outcome] : kEndings) {
    if (stage == ending) move.outcome = outcome;
  }
  if (stage == Stage::kLost && summary.is_unsure) move.outcome = Outcome::kUnknown;
  if (!stays_at_source(stage)) return;
  if (word == LastWord::kAwaited) move.kept_in = last_phase;
  if (word == LastWord::kAbandoned) move.kept_in = Phase::kEnded;
  move.source_has_ended = word == LastWord::kHeard;
  if (summary.resumption == Resumption::kVmmGone)
    move.outcome_for_peer = std::exchange(move.outcome, Outcome::kLost);
}

}  // namespace

Move move_of(const Summary& summary, const Ledger& ledger, bool is_over) {
  const Record& record = summary.record;
  Marks& marks = ledger.marks();
  Move move{.id = record.id,
            .role = record.role,
            .peer = std::string(record.peer.view()),
            .attempt = record.attempt,
            .place = {marks.number, record.started_unix_ms},
            .is_managed = record.is_managed(),
            .phase = phase_of(record, marks),
            .still_paused = summary.resumption == Resumption::kGivenUp,
            .reason = std::string(record.reason.view()),
            .remark = ledger.remark_on(record),
            .progress = summary.progress,
            .faults = summary.faults};
  if (record.role == Role::kDestination) move.followed = marks.failed_attempt;
  if (is_over) add_ending(summary, ledger.last_word(), move);
  return move;
}

wire::Status ending_of(const Move& ended) {
  // An unknown outcome is no promise that the VM never ran here, so it must not send the VM back.
  wire::Status status{.stage = Stage::kLost,
                      .attempt = ended.attempt,
                      .reason = std::string_view(ended.reason),
                      .faults = ended.faults,
                      .remark = ended.remark};
  Outcome told = ended.outcome_for_peer != Outcome::kNone ? ended.outcome_for_peer : ended.outcome;
  for (auto [stage, outcome] : kEndings) {
    if (told == outcome) status.stage = stage;
  }
  if (ended.role == Role::kSource) return status;
  status.never_resumed = stays_at_source(status.stage);
  status.is_unsure = ended.outcome == Outcome::kUnknown;
  if (status.stage == Stage::kCompleted)
    status.progress = {.millionths = 1'000'000, .passes = ended.progress.passes};
  return status;
}

std::optional<Past> to_past(const std::optional<Move>& saved) {
  if (!saved) return {};
  bool may_have_run = saved->outcome == Outcome::kCompleted || saved->outcome == Outcome::kLost;
  return Past{.role = saved->role,
              .attempt = saved->attempt,
              .peer = saved->peer,
              .ending = saved->has_ended() ? std::optional(ending_of(*saved).stage) : std::nullopt,
              .has_run = saved->role == Role::kDestination && may_have_run,
              .followed = saved->source_has_ended ? std::nullopt : saved->followed};
}

}  // namespace pageferry::ownership

#include "agent/host/records/merged_status.h"

#include <gtest/gtest.h>

namespace pageferry {
namespace {

v1::Migration in(v1::Phase phase, v1::Outcome outcome = v1::OUTCOME_UNSPECIFIED) {
  v1::Migration move;
  move.set_role(v1::ROLE_SOURCE);
  move.set_phase(phase);
  move.set_outcome(outcome);
  return move;
}

TEST(MergedStatus, NeverGoesBackAsAMoveEndsAndItsLedgerGoes) {
  const v1::Migration copying = in(v1::PHASE_PRECOPY);
  const v1::Migration done = in(v1::PHASE_ENDED, v1::OUTCOME_COMPLETED);
  const ShownFigures::Figures told{.ending = v1::OUTCOME_COMPLETED};
  EXPECT_EQ(merged_status({.live = copying}).phase(), v1::PHASE_PRECOPY);
  EXPECT_EQ(merged_status({in(v1::PHASE_POSTCOPY), copying}).phase(), v1::PHASE_POSTCOPY);
  for (const StatusSources& later : std::vector<StatusSources>{{done, std::nullopt, told},
                                                               {done, copying, told},
                                                               {done, done, told},
                                                               {std::nullopt, done},
                                                               {std::nullopt, copying, told}}) {
    EXPECT_EQ(merged_status(later).outcome(), v1::OUTCOME_COMPLETED);
  }
}

TEST(MergedStatus, HasNoPhaseAndNoEndingWhileOnlyAVmmThatMayReturnKnows) {
  const v1::Migration status = merged_status({.stored = in(v1::PHASE_PRECOPY),
                                              .shown = {.ending = v1::OUTCOME_FAILED},
                                              .vmm_may_return = true});
  EXPECT_EQ(status.phase(), v1::PHASE_UNSPECIFIED);
  EXPECT_EQ(status.outcome(), v1::OUTCOME_UNSPECIFIED);
}

TEST(MergedStatus, EndsAnAttemptThatAwaitsItsSourceOnlyByThatAttemptsRecord) {
  v1::Migration waiting = in(v1::PHASE_HANDOVER);
  waiting.set_kept_in(v1::PHASE_HANDOVER);
  v1::Migration closed = in(v1::PHASE_ENDED, v1::OUTCOME_FAILED);
  EXPECT_EQ(merged_status({waiting, closed}).outcome(), v1::OUTCOME_FAILED);
  closed.set_berth(7);
  EXPECT_EQ(merged_status({waiting, closed}).phase(), v1::PHASE_HANDOVER);
}

}  // namespace
}  // namespace pageferry

#include "agent/migration/steering.h"

#include <gtest/gtest.h>

namespace pageferry {
namespace {

TEST(Steering, PostcopyNeedsBothThePermissionAndTheOrder) {
  auto starts = [](unsigned flags) { return terms_of({.flags = flags}).starts_postcopy; };
  EXPECT_FALSE(starts(PAGEFERRY_ALLOW_POSTCOPY));
  EXPECT_FALSE(starts(PAGEFERRY_START_POSTCOPY));
  EXPECT_TRUE(starts(PAGEFERRY_ALLOW_POSTCOPY | PAGEFERRY_START_POSTCOPY));
}

TEST(Steering, ASourceTellsOfPostcopyOnlyOnceTheDestinationOwnsTheVm) {
  Summary summary{.record = {.stage = Stage::kHandedOver},
                  .offer = wire::Offer::kWithPostcopy,
                  .may_be_refused = true};
  EXPECT_EQ(progress_of(summary, {}).phase, PAGEFERRY_PHASE_OFFERED);
  summary.may_be_refused = false;
  EXPECT_EQ(progress_of(summary, {}).phase, PAGEFERRY_PHASE_HANDED_OVER);
}

TEST(Steering, AClaimLapsesWhenItsOrdersSay) {
  EXPECT_EQ(terms_of({.flags = PAGEFERRY_WANT_VM, .max_downtime_ms = 9}).claim_lapses, kNever);
  EXPECT_EQ(terms_of({.flags = PAGEFERRY_CLAIM_LAPSES, .max_downtime_ms = 9}).claim_lapses,
            Instant(9ms));
}

}  // namespace
}  // namespace pageferry

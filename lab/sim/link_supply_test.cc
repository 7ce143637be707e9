// How full the source keeps the link on virtual time, when its cores are slow.

#include <gmock/gmock.h>

#include "sim/run.h"

namespace pageferry::sim {
namespace {

// The share of a link of 25 Gbit that one pass over an idle VM fills, from its first frame to its
// last, if a core seals and sends at this rate.
double busy_share_of_a_first_pass(Rate sealing) {
  Plan plan{.seed = 1, .urgent_lanes = 8, .bulk_lanes = 8};
  plan.costs = Costs{.wake = 50us, .copy = {3e9}, .encrypt = sealing};
  plan.vms.push_back({.shapes = {{4 * kGiB, 2 * kMiB}}, .passes = 1, .think = 1s});
  Run run(plan, /*tracing=*/false);
  Run::Tally tally;
  run.play(tally);
  EXPECT_EQ(tally.completed, 1);
  return run.pace().mover_rate().as_gbit() / plan.rate.as_gbit();
}

// Three lanes can do no more than four fifths.
TEST(LinkSupply, PrecopyCallsAsManyLanesAsItNeedsToFillTheLink) {
  EXPECT_GT(busy_share_of_a_first_pass({1.2e9}), 0.97);
}

// Four lanes then have to be writing at any time.
TEST(LinkSupply, TheWriteGateLetsEnoughSlowLanesWriteAtOnce) {
  EXPECT_GT(busy_share_of_a_first_pass({0.8e9}), 0.95);
}

}  // namespace
}  // namespace pageferry::sim

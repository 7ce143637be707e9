#include "agent/pick_up_order.h"

#include <gtest/gtest.h>

namespace pageferry {
namespace {

constexpr Instant kStarted{1h};

TEST(PickUpOrder, TheLineWaitsForEachWaitingGuestButNotForLong) {
  PickUpOrder order(kStarted, 10min);
  EXPECT_EQ(order.line_opens(), kStarted + PickUpOrder::kHeadStart);
  order.handle_waiting_guest(kStarted + 50ms);
  EXPECT_EQ(order.line_opens(), kStarted + 50ms + PickUpOrder::kHeadStart);
  order.handle_waiting_guest(kStarted + 1s);
  EXPECT_EQ(order.line_opens(), kStarted + 4 * PickUpOrder::kHeadStart);
}

TEST(PickUpOrder, TheLineOpensWellWithinTheTimeThatVmmsHaveToAttach) {
  EXPECT_EQ(PickUpOrder(kStarted, 100ms).line_opens(), kStarted + 25ms);
}

TEST(PickUpOrder, TwoMovesAreNoLine) {
  PickUpOrder order(kStarted, 1s);
  for (bool passes : {true, true, false}) EXPECT_EQ(order.lets_pass(), passes);
}

}  // namespace
}  // namespace pageferry

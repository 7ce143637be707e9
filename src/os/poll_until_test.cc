#include "os/poll_until.h"

#include <gtest/gtest.h>

namespace pageferry {
namespace {

TEST(PollUntilTest, ItEndsAtTheFirstSuccess) {
  int calls = 0;
  EXPECT_TRUE(poll_until(kNever, 1us, [&] { return ++calls == 3; }));
  EXPECT_EQ(calls, 3);
}

TEST(PollUntilTest, ItTriesOnceEvenIfTheDeadlineHasPassed) {
  int calls = 0;
  EXPECT_FALSE(poll_until(now(), 1us, [&] { return ++calls == 2; }));
  EXPECT_EQ(calls, 1);
}

TEST(PollUntilTest, OnlyAPendingErrorIsRetried) {
  int calls = 0;
  const Result<> result = retry_while_pending(kNever, 1us, [&]() -> Result<> {
    return fail(++calls < 3 ? Error::Kind::kPending : Error::Kind::kRefused, "call {}", calls);
  });
  EXPECT_EQ(result.error().kind, Error::Kind::kRefused);
  EXPECT_EQ(calls, 3);
}

}  // namespace
}  // namespace pageferry

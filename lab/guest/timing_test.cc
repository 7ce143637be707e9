#include <gtest/gtest.h>

#include "guest/fault_timer.h"
#include "guest/latencies.h"
#include "guest/testing.h"

namespace pageferry::guest {
namespace {

constexpr uint64_t kPage = 4 * kKiB;

class FaultTimerTest : public testing::Test {
 protected:
  void SetUp() override { FaultTimer::warm_up(); }

  bool here = true;
  Memory memory = Memory::create(small_workload("").regions, {.incoming = true}).value();
  FaultTimer timer{memory, [this](const void*) { return here; }};
};

TEST_F(FaultTimerTest, ATrapIsLocalOnlyIfThePageWasHere) {
  EXPECT_FALSE(timer.touch(0, kPage).value().network);
  here = false;
  EXPECT_TRUE(timer.touch(kMiB, kPage).value().network);
  EXPECT_EQ(timer.waiting(), 0);
}

TEST_F(FaultTimerTest, ATouchThatDoesNotTrapIsNoSample) {
  *memory.for_writing(0) = std::byte{1};
  here = false;
  EXPECT_FALSE(timer.touch(0, kPage));
  EXPECT_TRUE(timer.touch(0, 2 * kPage));
}

TEST_F(FaultTimerTest, APageThatWasOnlyLentIsTimedAgain) {
  here = false;
  ASSERT_TRUE(timer.touch(0, kPage));
  ASSERT_EQ(madvise(memory.for_writing(0), kPage, MADV_DONTNEED), 0);
  EXPECT_TRUE(timer.touch(0, kPage));
}

TEST(Latencies, PercentilesOfSeveralPartsAreWithinTwoPercent) {
  for (Duration step : {3ns, 1000ns, 77'000'000ns}) {
    Latencies halves[2] = {};
    for (int i = 1; i <= 1000; ++i) halves[i % 2].add(i * step);
    const Latencies* parts[] = {&halves[0], &halves[1]};
    EXPECT_NEAR(Latencies::percentile(parts, 0.5) / step, 500, 10);
    EXPECT_NEAR(Latencies::percentile(parts, 0.99) / step, 990, 20);
  }
  EXPECT_EQ(Latencies::percentile({}, 0.99), 0s);
}

}  // namespace
}  // namespace pageferry::guest

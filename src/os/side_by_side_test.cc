#include "os/side_by_side.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>
#include <thread>
#include <vector>

namespace pageferry {
namespace {

TEST(SideBySideTest, StepsThatWaitForEachOtherAllEnd) {
  for (int round = 0; round < 20; ++round) {
    std::latch all_have_begun(32);
    std::atomic<size_t> ended = 0;
    run_side_by_side(32, [&](size_t) {
      all_have_begun.arrive_and_wait();
      ++ended;
    });
    EXPECT_EQ(ended, 32);
  }
}

TEST(SideBySideTest, EachOfSeveralCallersHasEachStepTakenOnce) {
  auto call = [] {
    for (size_t count = 0; count < 200; ++count) {
      std::vector<int> calls(count);
      run_side_by_side(count, [&](size_t index) { ++calls[index]; });
      EXPECT_EQ(calls, std::vector<int>(count, 1));
    }
  };
  const std::jthread callers[] = {std::jthread(call), std::jthread(call), std::jthread(call)};
}

TEST(SideBySideTest, AStepThatIsShortOfMemoryIsRepeated) {
  std::vector<int> calls(8);
  run_side_by_side(calls.size(), [&](size_t index) {
    if (++calls[index] == 1) throw std::bad_alloc();
  });
  EXPECT_EQ(calls, std::vector<int>(8, 2));
}

}  // namespace
}  // namespace pageferry

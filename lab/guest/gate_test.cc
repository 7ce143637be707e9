#include "guest/gate.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "guest/testing.h"

namespace pageferry::guest {
namespace {

// Some threads sleep for ever, some wake by themselves, and some openings are cut short.
TEST(Gate, EveryOpeningWakesEveryThreadAndNoneIsInsideOnceItIsClosed) {
  constexpr size_t kThreads = 50;
  Gate gate(kThreads);
  std::atomic<int> round = 0;
  std::atomic<int> inside = 0;
  std::array<std::atomic<int>, kThreads> seen{};
  std::vector<std::jthread> threads;
  for (size_t i = 0; i < kThreads; ++i) {
    threads.emplace_back([&, i] {
      for (; gate.enter(i); gate.leave(i, i % 5 == 0 ? now() + 200us : kNever)) {
        ++inside;
        seen[i] = round.load();
        --inside;
      }
    });
  }
  while (round < 300 && !HasFailure()) {
    gate.open();
    gate.close();
    EXPECT_EQ(inside, 0);
    ++round;
    gate.open();
    auto is_current = [&](int last) { return last == round; };
    EXPECT_TRUE(eventually([&] { return std::ranges::all_of(seen, is_current); }));
    gate.close();
  }
  gate.shut();
}

}  // namespace
}  // namespace pageferry::guest

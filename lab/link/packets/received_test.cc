#include "link/packets/received.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

namespace pageferry::link {
namespace {

TEST(Received, CountsEachByteOnceAlsoWhereSequenceNumbersWrap) {
  constexpr uint32_t kFirst = UINT32_MAX - 500;
  std::mt19937 random(1);
  std::vector<bool> seen(1100);
  Received received;
  received.begin(kFirst);
  for (int i = 0; i < 500; ++i) {
    uint32_t at = random() % 1000;
    uint32_t bytes = random() % 20;
    auto run = seen.begin() + at;
    ASSERT_EQ(received.add(kFirst + at, bytes), std::count(run, run + bytes, false));
    std::fill_n(run, bytes, true);
    auto first_gap = static_cast<uint32_t>(std::ranges::find(seen, false) - seen.begin());
    ASSERT_EQ(received.next(), kFirst + first_gap);
  }
  received.add(kFirst, 1100);
  EXPECT_EQ(received.next(), kFirst + 1100);
}

}  // namespace
}  // namespace pageferry::link

#include "base/ring.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace pageferry {
namespace {

TEST(Ring, BehavesLikeADequeInTheSlotsThatItBeganWith) {
  constexpr size_t kCapacity = 5;
  Ring<int> ring(kCapacity);
  std::deque<int> model{0};
  ring.push(0);
  const int* slots = &ring.front();
  std::minstd_rand dice(1);
  for (int turn = 1; turn < 1000; ++turn) {
    if (ring.empty() || (!ring.full() && dice() % 2 == 0)) {
      ring.push(turn);
      model.push_back(turn);
    } else {
      ASSERT_EQ(ring.pop(), model.front());
      model.pop_front();
    }
    ASSERT_EQ(ring.size(), model.size());
    ASSERT_EQ(ring.full(), model.size() == kCapacity);
    for (size_t place = 0; place < model.size(); ++place) {
      ASSERT_EQ(ring[place], model[place]);
      ASSERT_TRUE(&ring[place] >= slots && &ring[place] < slots + kCapacity);
    }
  }
}

}  // namespace
}  // namespace pageferry

#include "driver/hash_pool.h"

#include <gmock/gmock.h>

#include <future>
#include <latch>

#include "agent/host/system_runtime.h"

namespace pageferry {
namespace {

using driver::HashPool;
using enum Channel;

// The pool's only thread is held up in a job until the test lets it go.
class HashPoolTest : public testing::Test {
 protected:
  HashPoolTest() {
    blocker_.request(kBulk);
    blocked_.wait();
  }

  SystemRuntime runtime_{false};
  HashPool pool_{runtime_, 1};
  std::latch blocked_{1};
  std::latch let_go_{1};
  HashPool::Client blocker_{pool_, [this](Channel, unsigned) {
                              blocked_.count_down();
                              let_go_.wait();
                            }};
};

TEST_F(HashPoolTest, UrgentWorkGoesFirstAndMigrationsTakeTurns) {
  std::string order;
  std::latch done(5);
  auto note = [&](char bulk, char urgent, Channel channel) {
    order += channel == kUrgent ? urgent : bulk;
    done.count_down();
  };
  HashPool::Client greedy(pool_, [&](Channel channel, unsigned) {
    if (order.empty()) greedy.request(kUrgent);
    note('a', 'A', channel);
  });
  HashPool::Client other(pool_, [&](Channel channel, unsigned) { note('b', 'B', channel); });
  greedy.request(kBulk);
  other.request(kBulk);
  greedy.request(kUrgent);
  greedy.request(kUrgent);
  other.request(kUrgent);
  let_go_.count_down();
  done.wait();
  EXPECT_EQ(order, "ABAab");
}

TEST_F(HashPoolTest, ClosingWaitsForWorkUnderWayAndDropsTheRest) {
  std::future<void> closed = std::async(std::launch::async, [&] { blocker_.close(); });
  EXPECT_EQ(closed.wait_for(50ms), std::future_status::timeout);

  HashPool::Client dropped(pool_, [](Channel, unsigned) { ADD_FAILURE(); });
  dropped.request(kUrgent);
  dropped.close();
  dropped.request(kUrgent);
  std::latch done(1);
  HashPool::Client last(pool_, [&](Channel, unsigned) { done.count_down(); });
  last.request(kBulk);
  let_go_.count_down();
  done.wait();
}

TEST(HashPool, OneMigrationCanHaveAllThreads) {
  SystemRuntime runtime(false);
  HashPool pool(runtime, 3);
  std::latch together(3);
  std::atomic<int> calls = 0;
  HashPool::Client client(pool, [&](Channel channel, unsigned) {
    if (++calls < 3) client.request(channel);
    together.arrive_and_wait();
  });
  client.request(kBulk);
  together.wait();
}

}  // namespace
}  // namespace pageferry

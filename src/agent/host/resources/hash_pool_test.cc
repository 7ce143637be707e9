#include "driver/hash_pool.h"

#include <gmock/gmock.h>

#include <future>
#include <latch>

#include "agent/host/resources/system_runtime.h"

namespace pageferry {
namespace {

using driver::HashPool;
using enum Channel;

// The pool's only thread for bulk is held up in a job until the test lets it go.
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

TEST_F(HashPoolTest, UrgentWorkDoesNotWaitForBulkThatIsUnderWay) {
  std::latch done(1);
  HashPool::Client client(pool_, [&](Channel, unsigned) { done.count_down(); });
  client.request(kUrgent);
  done.wait();
  let_go_.count_down();
}

TEST_F(HashPoolTest, MigrationsTakeTurns) {
  std::string order;
  std::latch done(3);
  auto note = [&](char letter) {
    order += letter;
    done.count_down();
  };
  HashPool::Client greedy(pool_, [&](Channel, unsigned) {
    if (order.empty()) greedy.request(kBulk);
    note('a');
  });
  HashPool::Client other(pool_, [&](Channel, unsigned) { note('b'); });
  greedy.request(kBulk);
  greedy.request(kBulk);
  other.request(kBulk);
  let_go_.count_down();
  done.wait();
  EXPECT_EQ(order, "aba");
}

TEST_F(HashPoolTest, ClosingWaitsForWorkUnderWayAndDropsTheRest) {
  std::future<void> closed = std::async(std::launch::async, [&] { blocker_.close(); });
  EXPECT_EQ(closed.wait_for(50ms), std::future_status::timeout);

  HashPool::Client dropped(pool_, [](Channel, unsigned) { ADD_FAILURE(); });
  dropped.request(kBulk);
  dropped.close();
  dropped.request(kBulk);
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

#include "os/aging.h"

#include <gtest/gtest.h>

namespace pageferry {
namespace {

bool is_realtime() { return (::sched_getscheduler(0) & ~SCHED_RESET_ON_FORK) == SCHED_FIFO; }

class AgingTest : public testing::Test {
 protected:
  void SetUp() override {
    bool may = false;
    std::jthread([&] { may = make_punctual("trial", Precedence::kServesFaults); }).join();
    if (!may) GTEST_SKIP() << "this process may have no realtime threads";
    for (Instant end = now() + 60s; !is_realtime() && now() < end;)
      std::this_thread::sleep_for(1ms);
    ASSERT_TRUE(is_realtime()) << "a thread that was not seen got no turn";
    member_.note_work(later_);
    // Or a look that has just found it overdue might begin another turn.
    std::jthread([&] { Aging::Member waits_for_that_look(aging_); }).join();
  }

  Aging aging_{10ms, true};
  Aging::Member member_{aging_};
  const Instant later_ = now() + 1h;  // Seen at this time, a thread is not overdue again.
};

TEST_F(AgingTest, ATurnEndsWhenTheThreadSleeps) {
  member_.note_sleep(later_);
  EXPECT_FALSE(is_realtime());
}

TEST_F(AgingTest, ATurnEndsThoughTheWorkDoesNot) {
  member_.note_work(later_ + 100us);
  EXPECT_TRUE(is_realtime());
  member_.note_work(later_ + 1ms);
  EXPECT_FALSE(is_realtime());
}

// That makes an ordinary thread realtime, and then ordinary again.
TEST_F(AgingTest, ATurnOutlastsTheHoldingOfALock) {
  EagerMutex mutex;
  mutex.lock();
  mutex.unlock();
  EXPECT_TRUE(is_realtime());
}

}  // namespace
}  // namespace pageferry

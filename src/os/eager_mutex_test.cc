#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <semaphore>
#include <thread>

#include "os/thread.h"

namespace pageferry {
namespace {

Precedence precedence_of(pid_t thread) {
  sched_param parameters{};
  EXPECT_EQ(::sched_getparam(thread, &parameters), 0);
  return static_cast<Precedence>(parameters.sched_priority);
}

bool is_asleep(pid_t thread) {
  std::string word;
  std::ifstream stat(std::filesystem::path("/proc/self/task") / std::to_string(thread) / "stat");
  return stat >> word >> word >> word && word == "S";
}

class EagerMutexTest : public testing::Test {
 protected:
  void SetUp() override {
    bool may = false;
    std::jthread([&] { may = make_punctual("trial", Precedence::kServesFaults); }).join();
    if (!may) GTEST_SKIP() << "this process may have no realtime threads";
  }

  // The calling thread sleeps for the lock, which another holds for `length`. Returns the
  // precedence at which it slept.
  Precedence sleep_for_lock(Duration length) {
    Precedence seen{};
    std::binary_semaphore is_held(0);
    std::atomic<bool> is_locking = false;
    std::jthread holder([&, sleeper = ::gettid()] {
      std::scoped_lock lock(mutex_);
      is_held.release();
      while (!is_locking || !is_asleep(sleeper)) std::this_thread::sleep_for(100us);
      std::this_thread::sleep_for(length);
      seen = precedence_of(sleeper);
    });
    is_held.acquire();
    is_locking = true;
    std::scoped_lock lock(mutex_);
    return seen;
  }

  // Once a thread has had its turn, the next sleep shows what the earlier ones have earned it.
  bool comes_to_sleep_among_faults(int turns) {
    while (turns-- > 0) {
      if (sleep_for_lock(120ms) == Precedence::kServesFaults) return true;
    }
    return false;
  }

  EagerMutex mutex_;
};

TEST_F(EagerMutexTest, BulkSleepsAmongFaultsOnlyWhileItIsStarved) {
  std::jthread([&] {
    make_punctual("bulk", Precedence::kRealtime);
    EXPECT_EQ(sleep_for_lock(0s), Precedence::kRealtime);
    EXPECT_TRUE(comes_to_sleep_among_faults(100));
    EXPECT_EQ(precedence_of(0), Precedence::kRealtime);
    std::this_thread::sleep_for(400ms);
    EXPECT_EQ(sleep_for_lock(0s), Precedence::kRealtime);
  }).join();
}

TEST_F(EagerMutexTest, AThreadThatWasDemotedForAFloodNeverSleepsAmongFaults) {
  std::jthread([&] {
    make_punctual("bulk", Precedence::kRealtime);
    Demotion demotion;
    EXPECT_FALSE(comes_to_sleep_among_faults(3));
    EXPECT_EQ(precedence_of(0), Precedence::kOrdinary);
  }).join();
}

}  // namespace
}  // namespace pageferry

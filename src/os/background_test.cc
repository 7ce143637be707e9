#include <gtest/gtest.h>

#include <latch>
#include <thread>

#include "os/thread.h"

namespace pageferry {
namespace {

Precedence precedence_in_kernel() {
  sched_param parameters{};
  EXPECT_EQ(::sched_getparam(0, &parameters), 0);
  return static_cast<Precedence>(parameters.sched_priority);
}

class BackgroundTest : public testing::Test {
 protected:
  void SetUp() override {
    bool may = false;
    std::jthread([&] { may = make_punctual("trial", Precedence::kRealtime); }).join();
    if (!may) GTEST_SKIP() << "this process may have no realtime threads";
  }

  static std::jthread start_lane(std::function<void()> body) {
    return std::jthread([body = std::move(body)] {
      make_punctual("lane", Precedence::kRealtime);
      body();
    });
  }

  Precedence precedence_of_work() {
    Precedence seen = Precedence::kServesFaults;
    background_.run([&] { seen = precedence_in_kernel(); });
    return seen;
  }

  Background background_;
};

TEST_F(BackgroundTest, AThreadIsOrdinaryOnlyWhileItsWorkRuns) {
  start_lane([&] {
    EXPECT_EQ(precedence_of_work(), Precedence::kOrdinary);
    EXPECT_EQ(precedence_in_kernel(), Precedence::kRealtime);
  });
}

TEST_F(BackgroundTest, EndingRestoresAThreadInTheMiddleOfItsWork) {
  std::latch is_working(1);
  std::latch has_ended(1);
  std::jthread lane = start_lane([&] {
    background_.run([&] {
      is_working.count_down();
      has_ended.wait();
      EXPECT_EQ(precedence_in_kernel(), Precedence::kRealtime);
    });
  });
  is_working.wait();
  background_.end();
  has_ended.count_down();
}

TEST_F(BackgroundTest, WorkKeepsItsPrecedenceAfterTheEnd) {
  background_.end();
  start_lane([&] { EXPECT_EQ(precedence_of_work(), Precedence::kRealtime); });
}

TEST_F(BackgroundTest, AThreadThatWasDemotedForAFloodStaysOrdinary) {
  start_lane([&] {
    Demotion demotion;
    background_.run([&] { std::jthread([&] { background_.end(); }).join(); });
    EXPECT_EQ(precedence_in_kernel(), Precedence::kOrdinary);
  });
}

}  // namespace
}  // namespace pageferry

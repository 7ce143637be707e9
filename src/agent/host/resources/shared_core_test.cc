#include "driver/shared_core.h"

#include <gmock/gmock.h>

#include <future>
#include <latch>

#include "agent/host/resources/system_runtime.h"

namespace pageferry {
namespace {

// Its handover looks at files before it takes its step.
class Core {
 public:
  void watch_for_namesake(FindNamesake look) { look_ = std::move(look); }
  static Wakeups poll_wakeups() { return {}; }

  void hand_over() { is_handed_over_ = look_(/*only_booted=*/true) == Namesake::kNone; }
  bool is_handed_over() const { return is_handed_over_; }

 private:
  FindNamesake look_;
  bool is_handed_over_ = false;
};

// Two migrations share a lock, and the handover of one is held up in its look.
class SharedCoreTest : public testing::Test {
 protected:
  SharedCoreTest() {
    held_up_.watch_for_namesake([this](bool) {
      is_looking_.count_down();
      may_go_on_.wait();
      return Namesake::kNone;
    });
    handover_ = std::async(std::launch::async, [this] { held_up_.lock()->hand_over(); });
    is_looking_.wait();
  }

  static std::future<bool> ask(driver::SharedCore<Core>& core) {
    return std::async(std::launch::async, [&core] { return core.lock()->is_handed_over(); });
  }

  SystemRuntime runtime_{false};
  driver::EventRing ring_{1024};
  driver::Tracer tracer_{runtime_, ring_, 0};
  std::unique_ptr<driver::Mutex> mutex_ = runtime_.make_mutex();
  driver::SharedCore<Core> held_up_{runtime_, tracer_, *mutex_};
  driver::SharedCore<Core> other_{runtime_, tracer_, *mutex_};
  std::latch is_looking_{1};
  std::latch may_go_on_{1};
  std::future<void> handover_;
};

TEST_F(SharedCoreTest, AHandoverThatWaitsForAFileHoldsUpNoOtherMigration) {
  std::future<bool> answer = ask(other_);
  EXPECT_EQ(answer.wait_for(20s), std::future_status::ready);
  may_go_on_.count_down();
}

TEST_F(SharedCoreTest, NoOtherThreadEntersACoreBetweenItsLookAndItsStep) {
  std::future<bool> answer = ask(held_up_);
  EXPECT_EQ(answer.wait_for(20ms), std::future_status::timeout);
  may_go_on_.count_down();
  EXPECT_TRUE(answer.get());
}

}  // namespace
}  // namespace pageferry

#include <gmock/gmock.h>

#include "vmm/library/test_vmm.h"

namespace pageferry {
namespace {

class ManagerTest : public LibraryTest {
 protected:
  void attach_managed(unsigned flags) {
    std::jthread admitting([&] { agent_.emplace(accept(), [this](auto& o) { on_steer_(o); }); });
    pageferry_options chosen = options(flags);
    chosen.manager = {7, [](void* self, const pageferry_progress* progress) {
                        auto& test = static_cast<ManagerTest&>(*static_cast<LibraryTest*>(self));
                        test.told_.set_value(progress->reason);
                      }};
    vm_ = pageferry_attach(&chosen);
    ASSERT_NE(vm_, nullptr) << pageferry_last_error();
  }

  std::promise<vmm::Steer> steered_;
  std::function<void(const vmm::Steer&)> on_steer_ = [this](auto& o) { steered_.set_value(o); };
  std::promise<std::string> told_;
};

TEST_F(ManagerTest, OrdersAndProgressPassAPauseThatWaitsForThem) {
  attach_managed(0);
  EXPECT_EQ(session().ticket(), Ticket{7});
  behaviour_["pause"] = [this] { return told_.get_future().get() == "cancelled" ? -1 : 0; };
  must(agent_->begin(ledger_).get());
  auto paused = agent_->pause();
  calls(1);

  pageferry_orders orders{PAGEFERRY_WANT_VM, 3, "10.0.0.2", 300, 1000};
  ASSERT_EQ(pageferry_steer(vm_, &orders), 0);
  EXPECT_EQ(steered_.get_future().get(), (vmm::Steer{PAGEFERRY_WANT_VM, 3, "10.0.0.2", 300, 1000}));
  session().tell({.request = 3, .phase = PAGEFERRY_PHASE_FAILING, .reason = "cancelled"});
  EXPECT_THAT(paused.get(), FailsWith("pause failed"));
}

TEST_F(ManagerTest, OrdersThatLieUnreadLeaveRoomForTheDetach) {
  std::promise<void> wake;
  on_steer_ = [stall = wake.get_future().share()](const vmm::Steer&) { stall.wait(); };
  attach_managed(PAGEFERRY_INCOMING);
  pageferry_orders orders{};
  // The agent takes one out of the socket before it stalls, whenever that is.
  for (int round = 0; round < 2; ++round) {
    while (pageferry_steer(vm_, &orders) == 0) {
    }
    std::this_thread::sleep_for(50ms);
  }
  pageferry_detach(std::exchange(vm_, nullptr));
  wake.set_value();
  for (Instant until = now() + 30s; session().alive() && now() < until;)
    std::this_thread::sleep_for(1ms);
  EXPECT_FALSE(session().alive());
  agent_.reset();
}

TEST_F(ManagerTest, AVmWithoutOneCannotBeSteered) {
  attach();
  pageferry_orders orders{.request = 1};
  EXPECT_NE(pageferry_steer(vm_, &orders), 0);
}

TEST_F(ManagerTest, AWaitingVmmCanBeFilledByOtherMeansUntilAMigrationBegins) {
  *region_->page(3) = 99;
  attach_managed(PAGEFERRY_INCOMING);
  pageferry_detach(std::exchange(vm_, nullptr));
  EXPECT_EQ(region_->read(3), 99);

  attach_managed(PAGEFERRY_INCOMING);
  must(agent_->begin(ledger_, 0).get());
  EXPECT_EQ(session().memory().allocated_bytes(0), 0);
}

}  // namespace
}  // namespace pageferry

#include "fleet/testing.h"

namespace pageferry::fleet {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;
using testing::SizeIs;

// Of three moves from "a" to "b", the last waits for its turn on the link.
class OrderedMoves : public CellTest {
 protected:
  OrderedMoves() {
    add_host("a", 100);
    add_host("b", 100);
    for (const char* vm : {"first", "second", "third"}) add_vm("a", vm, 1);
    elect();
  }

  void let_the_third_wait() {
    pass();
    ASSERT_THAT(moving(), SizeIs(3));
    migration("a", "third").set_awaits_turn(true);
    migration("a", "third").set_waiting_for("its turn, after other VMs");
    pass();
    ASSERT_THAT(moving(), SizeIs(3));
  }

  void expect_the_third_to_stay() {
    EXPECT_TRUE(cell_->has_moves_to_call_off());
    pass();
    EXPECT_FALSE(cell_->has_moves_to_call_off());
    EXPECT_THAT(moving(), ElementsAre(Key("first"), Key("second")));
  }
};

TEST_F(OrderedMoves, APauseCallsOffOneThatHasSentNothingAndCountsNoFailure) {
  start_plain_rollout();
  pass();
  ASSERT_TRUE(may_reboot("b"));
  reboot("b");
  let_the_third_wait();
  elect();
  ASSERT_TRUE(cell_->pause_rollout("a test"));
  expect_the_third_to_stay();
  EXPECT_EQ(cell_->rollout().rollout().moves_failed(), 0);
  ASSERT_TRUE(cell_->resume_rollout());
  pass(2s);
  EXPECT_THAT(moving(), SizeIs(3));
}

TEST_F(OrderedMoves, TheEndOfADrainCallsOffOneThatHasSentNothing) {
  drain("a");
  let_the_third_wait();
  ASSERT_TRUE(cell_->uncordon("a"));
  expect_the_third_to_stay();
}

TEST_F(OrderedMoves, ACordonOfTheDestinationCallsOffOneThatHasSentNothing) {
  drain("a");
  let_the_third_wait();
  ASSERT_TRUE(cell_->cordon("b"));
  expect_the_third_to_stay();
}

TEST_F(OrderedMoves, ALossCallsOffAllThatAreStillInPrecopyToThatHost) {
  drain("a");
  let_the_third_wait();
  end_move("a", "first", v1::OUTCOME_LOST);
  pass();
  EXPECT_THAT(moving(), IsEmpty());
}

TEST_F(OrderedMoves, AnAgentThatCannotCancelIsOrderedOnlyTwoToOneHost) {
  hosts_.at("a").report.mutable_facts()->set_obeys_cancel(false);
  pass();
  drain("a");
  pass();
  ASSERT_THAT(moving(), SizeIs(2));
  end_move("a", moving().begin()->first, v1::OUTCOME_COMPLETED);
  pass(2s);
  ASSERT_THAT(moving(), SizeIs(2));
}

TEST_F(OrderedMoves, OneThatAnOperatorHasBegunIsNotCalledOff) {
  ASSERT_TRUE(cell_->cordon("b"));
  hosts_.at("a").report.mutable_vms(0)->set_state(v1::Vm::STATE_LEAVING);
  v1::Migration& move = *hosts_.at("a").report.add_migrations();
  move.set_id("1");
  move.set_vm("first");
  move.set_role(v1::ROLE_SOURCE);
  move.set_peer("b");
  move.set_phase(v1::PHASE_PRECOPY);
  move.set_awaits_turn(true);
  drain("a");
  ASSERT_THAT(cell_->intent().claims(), SizeIs(1));
  EXPECT_THAT(moving(), ElementsAre(Key("first")));
}

TEST_F(OrderedMoves, ACordonClosesItsHostThoughOneCannotConnect) {
  drain("a");
  pass();
  migration("a", "first").set_phase(v1::PHASE_PREPARE);
  migration("a", "first").set_managed(true);
  elect();
  ASSERT_TRUE(cell_->cordon("b"));
  const uint64_t asked = cell_->ask_for_report("b");
  for (int i = 0; i < 40 && !cell_->has_reported("b", asked); ++i) pass(50ms);
  EXPECT_TRUE(cell_->has_reported("b", asked));
  EXPECT_TRUE(hosts_.at("b").report.closed());
}

}  // namespace
}  // namespace pageferry::fleet

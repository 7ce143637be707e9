// When a drain's deadline makes the planner act. tests/fleet/test_fleet_deadlines.py has the same
// drains with real processes.

#include "fleet/testing.h"

namespace pageferry::fleet {
namespace {

// Host "a" is being drained of one VM, whose move has begun.
class Deadline : public CellTest {
 protected:
  void SetUp() override {
    for (const char* host : {"a", "b"}) add_host(host, 100);
    add_vm("a", "vm", 12);  // The link needs 4.1 s for all of it.
    elect();
    drain("a");
  }

  Duration pass_until(auto has_happened) {
    const Instant began = now_;
    while (!has_happened() && now_ < began + 1min) pass(50ms);
    return now_ - began;
  }
  Duration await_move() {
    return pass_until([&] { return !moving().empty(); });
  }
  void fail_five_moves() {
    for (int setback = 0; setback < 5; ++setback) {
      await_move();
      end_move("a", "vm", v1::OUTCOME_FAILED);
    }
  }
};

TEST_F(Deadline, WithoutOneAVmThatHasFailedFiveTimesWaitsForEightSeconds) {
  fail_five_moves();
  EXPECT_GT(await_move(), 7s);
}

TEST_F(Deadline, OneThatIsAtRiskDoesNotWaitForABackOff) {
  fail_five_moves();
  const Instant failed = now_;
  drain("a", false, 0.001);
  await_move();
  EXPECT_LT(now_ - failed, 7s);
}

TEST_F(Deadline, AVmThatRewritesAllItsMemoryIsSwitchedOverInTimeToSendItAgain) {
  constexpr Duration kOnTheWire = 4200ms;
  v1::Migration& move = migration("a", "vm");
  move.set_phase(v1::PHASE_PRECOPY);
  move.set_memory_bytes(12 * kGiB);
  move.set_progress(0.85);
  move.set_postcopy_forecast_s(to_seconds(kOnTheWire));
  pass();
  auto is_switched = [&] {
    return std::ranges::count(hosts_["a"].received, 1, &v1::Orders::switch_over_size) > 0;
  };
  const Instant deadline = now_ + 9s;
  drain("a", false, 9);
  ASSERT_FALSE(is_switched());
  pass_until(is_switched);
  EXPECT_GT(deadline - now_, kOnTheWire * 4 / 5);
}

}  // namespace
}  // namespace pageferry::fleet

// What precopy leaves of a guest that outwrites the link in scattered records. The guest is the
// scenario `crowd` at a 32nd of its memory, writes and link, so its times are the same.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "guest/workload.h"
#include "sim/run.h"

namespace pageferry::sim {
namespace {

Plan crowd(std::string_view group) {
  std::string vm = fmt::format(
      R"({{"memory": "512MiB", "page_size": "2MiB", "dirty_log": true, "groups": [{{"name": "all",
          "vcpus": 10, "pattern": "zipf", "touches": 10, "write_fraction": 0.5, {}}}]}})",
      group);
  guest::Workload workload = guest::parse_workload(vm, "", 1).value();
  Plan plan{.seed = 1, .rate = Rate::gbit(25.0 / 32), .urgent_lanes = 8, .bulk_lanes = 8};
  plan.costs = Costs();
  plan.vms.push_back({.shapes = workload.regions,
                      .vcpus = static_cast<unsigned>(workload.vcpus()),
                      .dirty_log = true,
                      .log_starts_full = true,
                      .workload = workload});
  return plan;
}

constexpr std::string_view kStandingStill = R"("theta": 0.6, "ops_per_s": 306)";

struct Times {
  Duration precopy;
  Duration postcopy;
};

// A wrong byte ends the process.
Times play(const Plan& plan) {
  Run run(plan, /*tracing=*/false);
  Run::Tally tally;
  run.play(tally);
  EXPECT_EQ(tally.completed, 1);
  Record record = run.host_of(0, Role::kSource).recall(run.guest(0))->record;
  return {record.paused - record.started, record.ended - record.paused};
}

// A fixed number of passes go in the order of addresses.
Times in_address_order(Plan plan, int64_t passes) {
  plan.vms[0].passes = passes;
  return play(plan);
}

TEST(PrecopyOrder, ColdestFirstLeavesFarLessThanAddressOrderDoesInMoreTime) {
  Plan plan = crowd(kStandingStill);
  Times coldest = play(plan), addresses = in_address_order(plan, 7);
  EXPECT_LT(coldest.precopy, addresses.precopy);
  EXPECT_LT(coldest.postcopy, addresses.postcopy * 2 / 3);
}

TEST(PrecopyOrder, AHotSetThatMovesLeavesNoMoreThanInAddressOrder) {
  Plan plan = crowd(R"("theta": 0.9, "ops_per_s": 560, "shift_every_ms": 2000)");
  Times coldest = play(plan), addresses = in_address_order(plan, 7);
  EXPECT_LT(coldest.precopy, addresses.precopy);
  EXPECT_LT(coldest.postcopy, addresses.postcopy);
}

// The times fall into the first pass, a long pass of several rounds, and the short passes.
TEST(PrecopyOrder, NoWriteIsLostToAMishapWhileWritesAreCounted) {
  using enum Mishap::Kind;
  for (Mishap::Kind kind : {kKillAgent, kBreakLog, kSwitchOver, kReset}) {
    for (Duration delay : {3000ms, 6500ms, 11000ms}) {
      Plan plan = crowd(kStandingStill);
      plan.mishaps.push_back({.kind = kind, .length = 100ms, .delay = delay});
      play(plan);
    }
  }
}

}  // namespace
}  // namespace pageferry::sim

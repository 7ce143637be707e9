// Limits on time and bytes that real processes keep only on a quiet machine. Each test names the
// system test that makes the same move with real processes, and checks its outcome.

#include <gmock/gmock.h>

#include "sim/run.h"

namespace pageferry::sim {
namespace {

// A finished run, in which every VM has moved. A broken promise ends the process.
class Played {
 public:
  explicit Played(Plan plan) : plan_(std::move(plan)), run_(plan_, /*tracing=*/false) {
    Run::Tally tally;
    run_.play(tally);
    EXPECT_EQ(tally.completed, plan_.vms.size());
  }

  Summary summary(size_t vm = 0) { return *run_.host_of(vm, Role::kSource).recall(run_.guest(vm)); }
  // How many times its size the first VM has taken on the link.
  double copies() {
    return static_cast<double>(summary().transferred_bytes) /
           static_cast<double>(run_.guest(0).layout().bytes());
  }
  std::string figures() const { return run_.figures(); }

 private:
  const Plan plan_;
  Run run_;
};

// With an agent's default lanes, and the system tests' patience.
Plan plan_for(double gbit) {
  Plan plan{.seed = 1, .rate = Rate::gbit(gbit), .urgent_lanes = 8, .bulk_lanes = 8};
  plan.settings.silence = 5s;
  return plan;
}

VmPlan in_postcopy(uint64_t bytes, uint64_t page_bytes, unsigned vcpus) {
  return {.shapes = {{bytes, page_bytes}}, .passes = 0, .vcpus = vcpus};
}

Mishap hang_vmm(Role side, Stage stage, Duration length) {
  return {.kind = Mishap::Kind::kHangVmm,
          .side = side,
          .length = length,
          .watched = Role::kSource,
          .stage = stage};
}

// test_faults_overtake_bulk. The run itself checks "bulk ahead" for each urgent frame.
TEST(Limits, AFaultOnASlowLinkFindsAtMost512KiBOfBulkAhead) {
  Plan plan = plan_for(0.2);
  plan.vms.push_back(in_postcopy(256 * kMiB, 2 * kMiB, 1));
  plan.vms[0].think = 300ms;
  ASSERT_EQ(Plan::bulk_bound(plan.rate), 512 * kKiB);
  Played played(plan);
  EXPECT_GE(played.summary().faults.count, 6);
  EXPECT_THAT(played.figures(), testing::ContainsRegex("bulk ahead p99 [0-9]+ most [1-9]"));
}

// test_a_fault_on_the_page_that_bulk_is_sending_moves_only_the_rest
TEST(Limits, AFaultOnAGiganticPageThatIsPartlySentCostsUnderATwentiethMore) {
  Plan plan = plan_for(1.5);
  plan.vms.push_back(in_postcopy(kGiB, kGiB, 4));
  const Duration whole = plan.rate.time_for(kGiB);
  plan.mishaps.push_back(hang_vmm(Role::kDestination, Stage::kHandedOver, whole * 2 / 5));
  Played played(plan);
  EXPECT_LT(played.copies(), 1.05);
  EXPECT_GT(played.summary().faults.max, whole / 2);
  EXPECT_LT(played.summary().faults.max, whole * 2 / 3);
}

double copies_in_a_storm_on_100_mbit(std::optional<Rate> told_rate) {
  Plan plan = plan_for(0.1);
  plan.told_rate = told_rate;
  plan.punctual = false;  // Only the bytes are judged.
  plan.vms.push_back(in_postcopy(32 * kMiB, 2 * kMiB, 16));
  plan.vms[0].think = 20ms;
  return Played(plan).copies();
}

// test_a_link_whose_rate_is_known_carries_each_page_once
TEST(Limits, AStormOnALinkOfKnownRateCostsUnderATenthMore) {
  EXPECT_LT(copies_in_a_storm_on_100_mbit({}), 1.1);
}

// test_a_slower_link_is_not_sent_each_page_over_and_over
TEST(Limits, AStormOnALinkThatIsTakenForFasterCostsUnderAHalfMore) {
  EXPECT_LT(copies_in_a_storm_on_100_mbit(Rate::gbit(4)), 1.5);
}

// Returns whether the managed VM's load has faulted, which depends on the seed.
bool expect_an_offer_within_3_seconds_beside_a_storm(uint64_t seed) {
  SCOPED_TRACE(seed);
  constexpr Duration kHang = 1s;  // So that the pause falls into the other VM's postcopy.
  Plan plan = plan_for(0.5);
  plan.seed = seed;
  plan.vms.push_back({.shapes = {{16 * kMiB, 2 * kMiB}},
                      .vcpus = 4,
                      .think = 20ms,
                      .cap = Cap::without_postcopy(false),
                      .manager = ManagerPlan{.habits = {{.downtime = 300ms}}}});
  plan.vms.push_back(in_postcopy(512 * kMiB, 2 * kMiB, 16));
  plan.vms[1].start = 600ms;
  plan.mishaps.push_back(hang_vmm(Role::kSource, Stage::kPausing, kHang));
  Played played(plan);
  const Record managed = played.summary(0).record, other = played.summary(1).record;
  const Instant paused = managed.paused + kHang;
  EXPECT_LT(other.handed_over, paused);
  EXPECT_GT(other.ended, paused + 3s);
  EXPECT_LT(managed.handed_over, paused + 3s);
  return played.summary(0).faults.count > 0;
}

// test_the_pause_of_a_managed_vm_does_not_wait_for_anothers_postcopy
TEST(Limits, AManagedVmIsOfferedWithin3SecondsOfItsPauseBesideAStorm) {
  constexpr int kOfEachKind = 4;
  int plain_loads = 0, faulting_loads = 0;
  for (uint64_t seed = 1; std::min(plain_loads, faulting_loads) < kOfEachKind; ++seed) {
    ASSERT_LE(seed, 100) << "one kind of load has become rare";
    ++(expect_an_offer_within_3_seconds_beside_a_storm(seed) ? faulting_loads : plain_loads);
  }
}

// The first VM's postcopy takes `length`. The second, on a page of 1 GiB, is ordered early in it.
Plan zeroing_beside_a_postcopy(Duration length) {
  Plan plan = plan_for(25);
  plan.punctual = false;  // Only the order is judged.
  plan.vms.push_back(in_postcopy(64 * kMiB, 2 * kMiB, 1));
  plan.vms[0].think = 1h;
  plan.vms[0].max_rate = Rate{64.0 * kMiB / to_seconds(length)};
  plan.vms.push_back(in_postcopy(kGiB, kGiB, 1));
  plan.vms[1].start = 1s;
  return plan;
}

// A VM is not paused before its destination has zeroed all its pages.
TEST(Limits, NoGiganticPageIsZeroedDuringAnotherVmsPostcopy) {
  Played played(zeroing_beside_a_postcopy(5s));
  ASSERT_GT(played.summary(0).record.ended, played.summary(1).record.started + 3s);
  EXPECT_GT(played.summary(1).record.paused, played.summary(0).record.ended - 1ms);
}

TEST(Limits, APostcopyThatCrawlsDoesNotKeepGiganticPagesFromBeingZeroed) {
  Played played(zeroing_beside_a_postcopy(30s));
  EXPECT_LT(played.summary(1).record.ended, played.summary(0).record.ended - 10s);
}

}  // namespace
}  // namespace pageferry::sim

#include "guest/machine.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "guest/testing.h"

namespace pageferry::guest {
namespace {

using nlohmann::json;

constexpr const char* kBusy = R"(
    {"vcpus":2,"pattern":"zipf","record":"256B","touches":7,"write_fraction":0.5},
    {"vcpus":1,"pattern":"sequential","record":"64KiB","write_fraction":1},
    {"vcpus":20,"ops_per_s":200,"write_fraction":0.5})";

// The test plays the mover. Its parameter says whether the guests share the truth.
class MachineTest : public testing::TestWithParam<bool> {
 protected:
  Machine& make(std::string_view groups, uint64_t seed = 1) {
    Workload vm = small_workload(groups, seed);
    std::string path = GetParam() ? fmt::format("/proc/self/fd/{}", truth_.get()) : "";
    return machines_.emplace_back(vm, Memory::create(vm.regions, {}).value(),
                                  Truth::open(path, vm).value(), [](const void*) { return false; });
  }

  Machine& boot(std::string_view groups) {
    Machine& machine = make(groups);
    machine.boot();
    return machine;
  }

  // It goes through the file, so that the destination's first touches trap.
  static void copy_memory(Machine& from, Machine& to) {
    const Memory& memory = from.memory();
    ASSERT_EQ(pwrite(to.memory().regions()[0].file.get(), memory.for_reading(0), memory.bytes(), 0),
              memory.bytes());
  }

  Machine& move(Machine& from, std::string_view groups) {
    Machine& to = make(groups);
    from.pause();
    copy_memory(from, to);
    EXPECT_TRUE(to.load(from.save(0)));
    to.resume();
    return to;
  }

  static bool reaches(Machine& machine, const char* field, uint64_t count) {
    return eventually([&] { return machine.report()[json::json_pointer(field)] >= count; });
  }

 private:
  Fd truth_{memfd_create("truth", MFD_CLOEXEC)};
  std::deque<Machine> machines_;
};

TEST_P(MachineTest, ABusyVmMovesAgainAndAgainWithEveryAnswerRight) {
  Machine* machine = &boot(kBusy);
  for (int hop = 0; hop < 3; ++hop) {
    ASSERT_TRUE(reaches(*machine, hop ? "/ops/after/done" : "/ops/before/done", 100));
    ASSERT_TRUE(machine->start_migration());
    EXPECT_GE(machine->report()["ops"]["before"]["done"], 100);
    EXPECT_EQ(machine->report()["ops"]["postcopy"]["done"], 0);
    ASSERT_TRUE(reaches(*machine, "/ops/precopy/done", 100));
    machine = &move(*machine, kBusy);
    ASSERT_TRUE(reaches(*machine, "/ops/postcopy/done", 100));
    machine->end_migration();
  }
  json report = machine->verify(false).value();
  EXPECT_EQ(report["identical"], true);
  EXPECT_EQ(report["bad_reads"], 0);
  EXPECT_EQ(report["double_runs"], 0);
  EXPECT_GT(report["faults"]["count"], 0);
  EXPECT_GT(report["blackout_ms"], 0);
  EXPECT_GE(report["ops"]["precopy"]["done"], 100);
}

TEST_P(MachineTest, AMoverThatMissesWritesIsCaught) {
  const char* writer = R"({"pattern":"distinct","write_fraction":1,"record":"4KiB"})";
  Machine& source = boot(writer);
  Machine& destination = make(writer);
  Machine idle(small_workload(""), Memory::create(small_workload("").regions, {}).value(),
               Truth::open("", small_workload("")).value(), always_here);
  idle.boot();
  copy_memory(idle, destination);  // Memory as it was at boot.
  ASSERT_TRUE(reaches(source, "/ops_done", 2048));
  source.pause();
  ASSERT_TRUE(destination.load(source.save(0)));
  destination.read_while_loading(3);
  destination.resume();
  json report = destination.verify(false).value();
  EXPECT_EQ(report["identical"], false);
  EXPECT_EQ(report["bad_units"], 2048);
  EXPECT_EQ(report["bad_reads"], 3);
}

TEST_P(MachineTest, VcpusNoticePlantedDamage) {
  for (Damage damage : {Damage::kZeroed, Damage::kStale, Damage::kTorn, Damage::kMisplaced}) {
    Machine& machine = boot(R"({"pattern":"sequential"})");
    EXPECT_EQ(machine.report()["bad_reads"], 0);
    ASSERT_TRUE(machine.plant(damage, kMiB, 4 * kKiB));
    EXPECT_TRUE(reaches(machine, "/bad_reads", 1));
    EXPECT_EQ(machine.verify(false).value()["bad_units"], 1);
  }
}

TEST_P(MachineTest, VcpusCarryOnFromWhereTheyWere) {
  const char* once_through = R"({"pattern":"distinct","record":"4KiB","ops_per_s":10000})";
  Machine& source = boot(once_through);
  ASSERT_TRUE(reaches(source, "/ops_done", 100));
  Machine& destination = move(source, once_through);
  ASSERT_TRUE(reaches(destination, "/ops_done", 2048));
  std::this_thread::sleep_for(20ms);
  EXPECT_EQ(destination.report()["ops_done"], 2048);
}

TEST_P(MachineTest, AStormOf300BeginsAtSwitchoverAndNotAfterACancel) {
  const char* storm = R"({"vcpus":300,"burst_every_ms":1e6,"phase":"after_switchover"})";
  Machine& source = boot(storm);
  source.pause();
  source.resume();
  source.end_migration();
  std::this_thread::sleep_for(20ms);
  EXPECT_EQ(source.report()["ops_done"], 0);
  Machine& destination = move(source, storm);
  ASSERT_TRUE(reaches(destination, "/ops/postcopy/done", 300));
  EXPECT_EQ(destination.report()["ops"]["postcopy"]["due"], 300);
  EXPECT_EQ(destination.report()["ops"]["postcopy"]["done_share"], 1);
}

TEST_P(MachineTest, ABeforeSwitchoverGroupOutlastsACancelButNotAMove) {
  const char* early = R"({"phase":"before_switchover"})";
  Machine& source = boot(early);
  source.pause();
  source.resume();
  source.end_migration();
  EXPECT_TRUE(reaches(source, "/ops/after/done", 1));
  Machine& destination = move(source, early);
  std::this_thread::sleep_for(20ms);
  EXPECT_EQ(destination.report()["ops"]["postcopy"]["done"], 0);
}

TEST_P(MachineTest, AFrozenVcpuBuildsABacklog) {
  Machine& machine = boot(R"({"ops_per_s":1000})");
  machine.pause();
  std::this_thread::sleep_for(200ms);
  json frozen = machine.report()["ops"]["precopy"];
  EXPECT_GT(frozen["due"].get<int>(), frozen["done"].get<int>() + 100);
  machine.resume();
  machine.end_migration();
  ASSERT_TRUE(eventually([&] { return machine.report()["ops"]["after"]["done"] > 0; }));
  ASSERT_TRUE(reaches(machine, "/ops_done", 200));
  json report = machine.report();
  EXPECT_GE(report["blackout_ms"], 200);
  EXPECT_GE(std::max(report["ops"]["precopy"]["p99_ms"], report["ops"]["after"]["p99_ms"]), 100);
}

TEST_P(MachineTest, OperationsAreLateWhetherTheyFinishLateOrNotAtAll) {
  const char* groups = R"({"name":"queries","vcpus":2,"ops_per_s":5000},
                          {"name":"bursts","vcpus":2,"burst_every_ms":10}, {"name":"flat out"})";
  Machine& source = boot(groups);
  EXPECT_EQ(source.report()["late_s"], 0);
  source.pause();
  std::this_thread::sleep_for(300ms);
  json frozen = source.report();
  double seconds = frozen["ops"]["precopy"]["seconds"].get<double>() - to_seconds(Vcpu::kLate);
  EXPECT_GE(frozen["groups"]["queries"]["late_s"], 0.25);
  EXPECT_LE(frozen["groups"]["queries"]["late_s"], seconds * 1.1);
  EXPECT_GE(frozen["groups"]["bursts"]["late_s"], 0.269);
  EXPECT_LE(frozen["groups"]["bursts"]["late_s"], seconds + 0.011);
  EXPECT_EQ(frozen["groups"].size(), 2);
  EXPECT_EQ(frozen["late_s"],
            std::max(frozen["groups"]["queries"]["late_s"], frozen["groups"]["bursts"]["late_s"]));

  Machine& destination = move(source, groups);
  ASSERT_TRUE(reaches(destination, "/ops/postcopy/done", 10'000));
  json caught_up = destination.verify(true).value();
  for (const char* name : {"queries", "bursts"}) {
    EXPECT_GE(caught_up["groups"][name]["late_ops"], frozen["groups"][name]["late_ops"]);
  }
  destination.end_migration();
  Instant restarted = now();
  ASSERT_TRUE(destination.start_migration());
  double afresh = destination.report()["groups"]["bursts"]["late_s"];
  EXPECT_LE(afresh, to_seconds(now() - restarted) + 0.011);
}

TEST(TimelineTest, LatenessCountsFromTheStartUntilASecondAfterTheEnd) {
  Timeline timeline{};
  timeline.boot(Instant(1s));
  EXPECT_FALSE(timeline.watched_period().contains(Instant(2s)));
  timeline.enter(kPrecopy, Instant(3s));
  EXPECT_TRUE(timeline.watched_period().contains(Instant(1000s)));
  timeline.enter(kAfter, Instant(5s));
  EXPECT_EQ(timeline.watched_period().begin, Instant(3s));
  EXPECT_EQ(timeline.watched_period().end, Instant(6s));
}

TEST_P(MachineTest, ADamagedOrForeignStateIsRefused) {
  Machine& source = boot(kBusy);
  source.pause();
  std::vector state = source.save(3 * kMiB + 5);
  EXPECT_EQ(state.size(), 3 * kMiB + 5);
  EXPECT_FALSE(make(kBusy, 2).load(state));
  EXPECT_FALSE(make(kBusy).load(std::span(state).first(10)));
  EXPECT_TRUE(make(kBusy).load(state));
  state[2 * kMiB] ^= std::byte{1};
  EXPECT_FALSE(make(kBusy).load(state));
}

TEST_P(MachineTest, AWallClockThatIsAnHourAheadDoesNotPutTheVmAnHourBehind) {
  Machine& source = boot(R"({"ops_per_s":10})");
  source.pause();
  std::vector state = source.save(0);
  std::array<uint64_t, 3> before_it{};
  std::chrono::system_clock::time_point wall_clock;
  std::vector<std::byte> after_it(state.size() - sizeof before_it - sizeof wall_clock -
                                  sizeof(size_t));
  Fields fields = {as_field(before_it), as_field(wall_clock), after_it};
  ASSERT_TRUE(unpack_state(state, fields));
  ASSERT_LT(std::chrono::abs(std::chrono::system_clock::now() - wall_clock), 1h);
  wall_clock -= 1h;

  Machine& destination = make(R"({"ops_per_s":10})");
  copy_memory(source, destination);
  ASSERT_TRUE(destination.load(pack_state(fields, 0)));
  destination.resume();
  EXPECT_LT(destination.report()["blackout_ms"], 1'800'000);
}

TEST_P(MachineTest, OnlyASharedTruthShowsTwoCopiesRunning) {
  Machine& source = boot("");
  Machine& destination = move(source, "");
  EXPECT_FALSE(source.verify(false));
  source.resume();
  EXPECT_EQ(destination.report()["double_runs"], GetParam() ? 1 : 0);
}

INSTANTIATE_TEST_SUITE_P(SharedTruth, MachineTest, testing::Bool());

TEST(Machine, AFirstWriteUnderTheLogCostsWhatTheScenarioSays) {
  const char* json_text = R"({"memory":"1MiB","page_size":"4KiB","dirty_log":true,
                              "log_starts_empty":true,"trap_us":20000})";
  Workload vm = parse_workload(json_text, "", 1).value();
  Machine machine(vm, Memory::create(vm.regions, {}).value(), Truth::open("", vm).value(),
                  always_here);
  machine.dirty_log().start();
  Instant start = now();
  machine.dirty_log().note_write(0, 1);
  EXPECT_GE(now() - start, 20ms);
}

}  // namespace
}  // namespace pageferry::guest

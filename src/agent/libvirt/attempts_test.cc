#include "agent/libvirt/attempts.h"

#include <gtest/gtest.h>

#include "agent/host/records/state_file.h"
#include "os/scratch_dir.h"
#include "os/wall_clock.h"

namespace pageferry {
namespace {

using Stage = vmm::Attempt::Stage;

vmm::Facts told(const std::string& vm, uint64_t id, Stage stage) {
  return {.vm = vm,
          .attempts = {{.id = id, .is_qemus = true, .stage = stage, .started_unix_ms = 1000}}};
}

TEST(Attempts, OutlastTheAgentButNotADamagedFile) {
  ScratchDir dir;
  Attempts(dir / "kept.attempts").note(told("db", 1, Stage::kMoved), 4096);
  EXPECT_EQ(Attempts(dir / "kept.attempts").all().at(0).outcome(), v1::OUTCOME_UNSPECIFIED);
  Attempts(dir / "kept.attempts").note_arrival("db");
  std::vector<v1::Migration> kept = Attempts(dir / "kept.attempts").all();
  ASSERT_EQ(kept.size(), 1U);
  EXPECT_EQ(kept[0].outcome(), v1::OUTCOME_COMPLETED);
  EXPECT_EQ(kept[0].memory_bytes(), 4096U);
  EXPECT_TRUE(Attempts(dir.write("kept.attempts", "torn")).all().empty());
}

TEST(Attempts, AreDatedByTheMonotonicClockUntilTheNextBoot) {
  ScratchDir dir;
  const auto file = dir / "kept.attempts";
  auto steady_ms = [] { return now().time_since_epoch() / 1ms; };
  vmm::Facts facts = told("db", 1, Stage::kSent);
  const int64_t before = steady_ms();
  facts.attempts[0].started_unix_ms = unix_ms() - 5000;
  Attempts(file).note(facts, 0);
  const int64_t dated = Attempts(file).all().at(0).started_steady_ms();
  EXPECT_GE(dated, before - 5002);
  EXPECT_LE(dated, steady_ms() - 5000);

  facts.attempts[0].started_unix_ms -= 3'600'000;  // As it seems once the clock has been stepped.
  Attempts(file).note(facts, 0);
  EXPECT_EQ(Attempts(file).all().at(0).started_steady_ms(), dated);

  v1::ListMigrationsResponse kept;
  ASSERT_TRUE(state_file::read(file, kept));
  kept.mutable_migrations(0)->set_boot_id("an earlier one");
  ASSERT_TRUE(state_file::write(file, kept));
  EXPECT_EQ(Attempts(file).all().at(0).started_steady_ms(), 0);
}

TEST(Attempts, EndAsUnknownOnceTheirQemuHasGone) {
  ScratchDir dir;
  Attempts attempts(dir / "kept.attempts");
  for (const char* vm : {"stays", "goes", "restarts"}) attempts.note(told(vm, 1, Stage::kSent), 0);
  attempts.note({.vm = "restarts"}, 0);
  v1::Vm domains[1];
  domains[0].set_name("stays");
  attempts.close_all_but(domains, 1000);  // It may have begun since they were listed.
  EXPECT_EQ(attempts.all()[1].outcome(), v1::OUTCOME_UNSPECIFIED);
  attempts.close_all_but(domains, unix_ms());
  std::vector<v1::Outcome> outcomes;
  for (const v1::Migration& one : attempts.all()) outcomes.push_back(one.outcome());
  EXPECT_EQ(outcomes,
            (std::vector{v1::OUTCOME_UNSPECIFIED, v1::OUTCOME_UNKNOWN, v1::OUTCOME_UNKNOWN}));
}

TEST(Attempts, CountAsPostcopyUnlessTheEndOfPrecopyWasHeard) {
  for (Stage heard : {Stage::kCopying, Stage::kPostcopy, Stage::kSent}) {
    ScratchDir dir;
    Attempts attempts(dir / "kept.attempts");
    for (Stage stage : {heard, Stage::kMoved, Stage::kMoved})
      attempts.note(told("db", 1, stage), 0);
    attempts.note_arrival("db");
    // Also without an address, a postcopy needs more than libvirt's word.
    EXPECT_EQ(Attempts::awaits_destination(attempts.all().at(0)), heard != Stage::kSent);
    if (heard != Stage::kSent) attempts.note_answer(attempts.all().at(0), "");
    EXPECT_EQ(attempts.all().at(0).outcome(), v1::OUTCOME_COMPLETED);
    EXPECT_EQ(attempts.all().at(0).used_qemus_postcopy(), heard != Stage::kSent);
  }
}

TEST(Attempts, OfQemusPostcopyEndByTheDestinationsAnswer) {
  for (const std::string objection : {"", "it is gone"}) {
    ScratchDir dir;
    Attempts attempts(dir / "kept.attempts");
    vmm::Facts facts = told("db", 1, Stage::kPostcopy);
    facts.attempts[0].destination = "127.0.0.1";
    attempts.note(facts, 0);
    facts.attempts[0].stage = Stage::kMoved;
    attempts.note(facts, 0);
    attempts.note_arrival("db");
    attempts.close_all_but({}, unix_ms());
    ASSERT_TRUE(Attempts::awaits_destination(attempts.all().at(0)));
    attempts.note_answer(attempts.all().at(0), objection);
    attempts.note(facts, 0);
    EXPECT_EQ(attempts.all().at(0).outcome(),
              objection.empty() ? v1::OUTCOME_COMPLETED : v1::OUTCOME_UNKNOWN);
  }
}

TEST(Attempts, OfOneDomainDoNotPushOthersOut) {
  ScratchDir dir;
  Attempts attempts(dir / "kept.attempts");
  attempts.note(told("quiet", 1, Stage::kFailed), 0);
  for (uint64_t id = 0; id < 2 * Attempts::kMost; ++id)
    attempts.note(told("busy", id, Stage::kFailed), 0);
  EXPECT_EQ(attempts.all().size(), 1 + Attempts::kMostOfOneVm);
  EXPECT_EQ(attempts.all().front().vm(), "quiet");
}

}  // namespace
}  // namespace pageferry

#include "agent/host/records/history.h"

#include <gmock/gmock.h>

#include "os/scratch_dir.h"

namespace pageferry {
namespace {

using testing::ElementsAre;

v1::Migration record(std::string id, int64_t started_s, std::optional<double> took_s = {}) {
  v1::Migration migration;
  migration.set_id(std::move(id));
  migration.set_started_unix_ms(started_s * 1000);
  migration.set_total_s(took_s.value_or(0));
  if (took_s) migration.set_outcome(v1::OUTCOME_COMPLETED);
  return migration;
}

std::vector<std::string> ids(const History& history) {
  std::vector<std::string> found;
  for (const v1::Migration& migration : history.all()) found.push_back(migration.id());
  return found;
}

TEST(History, NoMoveReachesTheDiskBeforeTheCancelsThatItFollows) {
  ScratchDir dir;
  auto history = History::open(dir.path());
  auto save = [&](const std::string& id, int64_t started_s, const std::string& follows) {
    v1::Migration migration = record(id, started_s, 0);
    migration.set_follows_cancelled(follows);
    return history->save(migration);
  };
  std::filesystem::create_directories(dir / "first.migration/in-the-way");
  EXPECT_FALSE(save("first", 1, ""));
  EXPECT_FALSE(save("second", 2, "first"));
  EXPECT_THAT(ids(*History::open(dir.path())), ElementsAre());
  std::filesystem::remove_all(dir / "first.migration");
  ASSERT_TRUE(save("third", 3, "second"));
  EXPECT_THAT(ids(*History::open(dir.path())), ElementsAre("first", "second", "third"));
}

TEST(History, AChangeToAnEarlierAttemptLeavesTheNotedEndingOfALaterOne) {
  ScratchDir dir;
  v1::Migration first = record("move", 1, 0);
  first.set_role(v1::ROLE_DESTINATION);
  first.set_phase(v1::PHASE_ENDED);
  v1::Migration second = first;
  second.set_berth(2);
  first.set_berth(1);
  first.set_outcome(v1::OUTCOME_FAILED);
  first.set_kept_in(v1::PHASE_HANDOVER);
  auto open = [&] { return History::open(dir / "disk", History::kKeptEnded, dir / "shown"); };
  open()->note_shown(second);
  ASSERT_TRUE(open()->save(first));
  EXPECT_TRUE(open()->shown_of("move").show_other_attempt(first));
  EXPECT_EQ(first.outcome(), v1::OUTCOME_COMPLETED);
  EXPECT_EQ(first.berth(), 2);
  EXPECT_FALSE(first.has_kept_in());
}

TEST(History, ForgetsTheLatestMoveOfAVmOnlyAfterItsEarlierOnes) {
  ScratchDir dir;
  auto history = History::open(dir.path(), 4);
  int64_t started_s = 0;
  auto save = [&](const std::string& id, const std::string& vm, const std::string& peer) {
    v1::Migration migration = record(id, ++started_s, 0);
    migration.set_vm(vm);
    migration.set_peer(peer);
    ASSERT_TRUE(history->save(migration));
  };
  save("came", "db", "a");
  save("left", "db", "c");
  for (const char* id : {"1", "2", "3", "4"}) save(id, id, "c");
  EXPECT_THAT(ids(*history), ElementsAre("came", "left", "3", "4"));
}

TEST(History, PlacesTheMoveOfAnAgentThatGivesNoNumbersByItsTime) {
  ScratchDir dir;
  auto history = History::open(dir.path());
  constexpr int64_t kFarAhead = int64_t{1} << 36;
  v1::Migration first = record("first", 1, 0);
  first.set_number(1000);
  ASSERT_TRUE(history->save(first) && history->save(record("unnumbered", kFarAhead, 0)));
  history = History::open(dir.path());
  v1::Migration last = record("last", 2, 0);
  last.set_number(history->number_for("last", 0));
  ASSERT_TRUE(history->save(last));
  EXPECT_THAT(ids(*history), ElementsAre("first", "unnumbered", "last"));
}

TEST(History, KeepsWhatIsUnderWayAndWhatEndedLast) {
  ScratchDir dir;
  auto history = History::open(dir.path(), 2);
  for (const auto& migration : {record("open", 1), record("slow", 2), record("b", 3, 1),
                                record("a", 5, 1), record("slow", 2, 100)}) {
    ASSERT_TRUE(history->save(migration));
  }
  EXPECT_THAT(ids(*history), ElementsAre("open", "slow", "a"));
  history = History::open(dir.path());
  EXPECT_THAT(ids(*history), ElementsAre("open", "slow", "a"));
  EXPECT_EQ(history->find("slow")->outcome(), v1::OUTCOME_COMPLETED);
}

TEST(History, KeepsOnlyTheLatestTracesAndNoneBeyondItsMigration) {
  ScratchDir dir;
  auto history = History::open(dir.path(), History::kKeptTraces + 1);
  auto kept = [&] {
    return std::ranges::count_if(std::filesystem::directory_iterator(dir.path()),
                                 [](auto& file) { return file.path().extension() == ".traces"; });
  };
  v1::Traces traces;
  traces.mutable_source()->add_threads("lane");
  for (int64_t n = 0; std::cmp_less_equal(n, History::kKeptTraces); ++n) {
    std::string id = std::to_string(n);
    ASSERT_TRUE(history->save(record(id, n, 1)) && history->save_traces(id, traces));
    // Files that are written within a tick of the kernel's clock are of the same age.
    last_write_time(dir.path() / (id + ".traces"),
                    std::filesystem::file_time_type::clock::now() - (100 - n) * 1s);
  }
  EXPECT_EQ(kept(), History::kKeptTraces);
  EXPECT_FALSE(history->traces("0").has_source());
  EXPECT_TRUE(history->traces("1").has_source());
  ASSERT_TRUE(history->save(record("a", 100, 1)) && history->save(record("b", 101, 1)));
  EXPECT_EQ(kept(), History::kKeptTraces - 1);
}

TEST(History, KeepsARecordingExactlyAsLongAsItsMigration) {
  ScratchDir dir;
  auto history = History::open(dir.path(), 1);
  v1::Recording recording;
  EXPECT_FALSE(history->save_recording("a", recording));
  ASSERT_TRUE(history->save(record("a", 1, 1)));
  for (uint64_t page_bytes : {1 << 30, 1}) {
    recording.set_page_bytes(page_bytes);
    ASSERT_TRUE(history->save_recording("a", recording));
    EXPECT_EQ(History::open(dir.path())->recording("a").page_bytes(), page_bytes);
  }
  ASSERT_TRUE(history->save(record("b", 2, 1)));
  EXPECT_FALSE(std::filesystem::exists(dir / "a.recording"));
}

TEST(History, LetsNoPeerPushOutTheEndingsOfAnother) {
  ScratchDir dir;
  auto history = History::open(dir.path(), 3);
  ASSERT_TRUE(history->save(record("quiet", 1, 1)));
  for (int i = 2; i < 10; ++i) {
    v1::Migration migration = record(std::to_string(i), i, 1);
    migration.set_peer("flooder");
    ASSERT_TRUE(history->save(migration));
  }
  EXPECT_THAT(ids(*history), ElementsAre("quiet", "8", "9"));
}

TEST(History, ForgetsOldEndingsBeforeThoseOfThePeerThatItDealsWithNow) {
  ScratchDir dir;
  auto history = History::open(dir.path(), 20);
  for (int i = 1; i <= 24; ++i) {
    v1::Migration migration = record(std::to_string(i), i, 0);
    migration.set_vm(migration.id());
    migration.set_peer(i > 20 ? "drained" : migration.id());
    if (i == 1) migration.set_untold_destination("1:7420");
    ASSERT_TRUE(history->save(migration));
  }
  EXPECT_THAT(ids(*history), testing::IsSupersetOf({"1", "6", "21", "22", "23", "24"}));
}

TEST(History, KeepsANewEndingThoughAllOldOnesAreUnsettledAndTheClockWasSetBack) {
  ScratchDir dir;
  auto history = History::open(dir.path(), 20);
  for (int i = 1; i <= 21; ++i) {
    v1::Migration migration = record(std::to_string(i), i > 20 ? 1 : 100 + i, 0);
    migration.set_number(i);
    migration.set_vm(migration.id());
    migration.set_peer(i > 20 ? "10" : migration.id());
    if (i <= 20) migration.set_outcome(v1::OUTCOME_LOST);
    ASSERT_TRUE(history->save(migration));
  }
  EXPECT_TRUE(history->find("21"));
  EXPECT_FALSE(history->find("1"));
}

TEST(History, KeepsANewEndingThoughAllItsPeersOthersAreTheLatestOfTheirVms) {
  ScratchDir dir;
  auto history = History::open(dir.path(), 20);
  for (int i = 0; i <= 20; ++i) {
    v1::Migration migration = record(std::to_string(i), i + 1, 0);
    migration.set_vm(std::to_string(i / 2));
    migration.set_peer(i % 2 == 1 || i == 20 ? "usual" : migration.id());
    ASSERT_TRUE(history->save(migration));
  }
  EXPECT_TRUE(history->find("20"));
}

TEST(History, SkipsAFileWithAnyByteChangedOrCutOff) {
  ScratchDir dir;
  ASSERT_TRUE(History::open(dir.path())->save(record("good", 1)));
  ASSERT_TRUE(History::open(dir.path())->save(record("bad", 2, 1)));
  const std::string whole = dir.read("bad.migration");
  for (size_t i = 0; i < whole.size(); ++i) {
    std::string flipped = whole;
    flipped[i] ^= 1;
    for (const std::string& damaged : {flipped, whole.substr(0, i)}) {
      dir.write("bad.migration", damaged);
      EXPECT_THAT(ids(*History::open(dir.path())), ElementsAre("good"));
    }
  }
}

TEST(History, RemembersWithoutADiskAndMakesItsDirectoryAgain) {
  ScratchDir dir;
  dir.write("state", "a file in the way");
  auto history = History::open(dir / "state/migrations");
  EXPECT_FALSE(history->save(record("a", 1)));
  EXPECT_TRUE(history->find("a"));
  std::filesystem::remove(dir / "state");
  EXPECT_TRUE(history->save(record("b", 2)));
  EXPECT_TRUE(History::open(dir / "state/migrations")->find("b"));
  history.reset();
  EXPECT_THAT(ids(*History::open(dir / "state/migrations")), ElementsAre("a", "b"));
}

TEST(History, WithstandsAPeersStrings) {
  ScratchDir dir;
  auto history = History::open(dir / "state");
  EXPECT_FALSE(history->save(record("../escape", 1)));
  v1::Migration migration = record("a", 1);
  migration.set_reason("\xff" + std::string(100'000, 'x'));
  ASSERT_TRUE(history->save(migration));
  EXPECT_THAT(ids(*History::open(dir / "state")), ElementsAre("a"));
}

}  // namespace
}  // namespace pageferry

#include <random>

#include "fleet/testing.h"

namespace pageferry::fleet {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class Witnesses : public CellTest {
 protected:
  void start_with(int hosts) {
    for (int i = 0; i < hosts; ++i) add_host(std::to_string(i), 100, std::to_string(i / 2));
    elect();
  }

  std::vector<std::string> witnesses() const {
    const auto& names = cell_->intent().witnesses().hosts();
    return {names.begin(), names.end()};
  }

  // Returns whether that was confirmed.
  bool cordon(const std::string& host, Duration patience = 1s) {
    if (!cell_->trusts_intent() || !cell_->cordon(host)) return false;
    uint64_t version = cell_->intent().version();
    pass(patience);
    return cell_->safe_version() >= version;
  }

  bool is_cordoned(const std::string& host) const {
    Result<v1::HostStatus> status = cell_->status(host);
    return status && status->state() == v1::HostStatus::STATE_CORDONED;
  }
};

TEST_F(Witnesses, AreSpreadOverRacksAndReplacedAsTheyDieOneByOne) {
  start_with(10);
  EXPECT_THAT(witnesses(), testing::ElementsAre("0", "2", "4", "6", "8"));
  for (int left = 10; left > 1; --left) {
    hosts_[witnesses().front()].silent = true;
    pass(kFleetSilence + 1s);
    elect();
    ASSERT_EQ(cell_->doubt(), "") << left;
    ASSERT_TRUE(cordon(witnesses().front())) << left;
  }
}

TEST_F(Witnesses, ThatDieTogetherStopChangesUntilAnOperatorAccepts) {
  start_with(10);
  for (const char* host : {"0", "2", "4"}) hosts_[host].silent = true;
  EXPECT_FALSE(cordon("9", 10s));
  EXPECT_THAT(cell_->doubt(), HasSubstr("(0, 2, 4, 6, 8)"));
  ASSERT_TRUE(cell_->accept_intent());
  EXPECT_TRUE(cordon("9"));
}

// A planner on an old store would ask only the former ones, and they would not know.
TEST_F(Witnesses, NewOnesConfirmNothingUntilTheFormerKnowOfThem) {
  start_with(10);
  std::vector<std::string> former = witnesses();
  for (const std::string& host : former) hosts_[host].report.set_closed(true);
  pass(50ms);
  ASSERT_THAT(witnesses(), testing::ElementsAre("1", "3", "5", "7", "9"));
  for (const std::string& host : former) hosts_[host].silent = true;
  EXPECT_FALSE(cordon("9", 10s));
  for (const std::string& host : former) restart_agent(host);
  EXPECT_TRUE(cordon("9"));
}

TEST_F(Witnesses, AnOldStoreDecidesNothingUntilTheyAreBack) {
  start_with(3);
  add_vm("0", "vm", 10);
  store_works_ = false;
  drain("0");
  v1::Intent old = cell_->intent();
  ASSERT_TRUE(cell_->uncordon("0"));
  store_works_ = true;
  ASSERT_TRUE(cordon("1"));

  store_ = old;
  restart_agent("0", old);
  restart_agent("1", v1::Intent());
  hosts_["2"].silent = true;
  elect(1min);
  EXPECT_THAT(moving(), IsEmpty());
  EXPECT_EQ(cell_->intent().version(), old.version());
  EXPECT_THAT(cell_->doubt(), HasSubstr("may have been lost"));

  restart_agent("2");
  pass(kPlannerLease + 1s);
  EXPECT_EQ(cell_->doubt(), "");
  EXPECT_TRUE(is_cordoned("1"));
}

TEST_F(Witnesses, ACellThatHasLostEverythingLooksNewAndWaits) {
  start_with(2);
  store_.Clear();
  for (const char* host : {"0", "1"}) restart_agent(host, v1::Intent());
  elect(1min);
  EXPECT_THAT(cell_->doubt(), HasSubstr("is new or has lost it"));
  EXPECT_FALSE(may_reboot("0"));
  EXPECT_FALSE(hosts_["0"].report.has_closed());
}

TEST_F(Witnesses, ALossThatShowsLateStopsEveryPlannerUntilAnOperatorAccepts) {
  start_with(3);
  add_vm("0", "vm", 10);
  v1::Intent old = store_;
  ASSERT_TRUE(cordon("1"));
  store_ = old;
  for (const char* host : {"0", "1"}) restart_agent(host, old);
  hosts_["2"].silent = true;
  elect();
  pass();
  ASSERT_EQ(cell_->doubt(), "") << "old disks look like sound ones";

  restart_agent("2");
  pass();
  elect();
  EXPECT_THAT(cell_->doubt(), HasSubstr("were lost"));
  EXPECT_TRUE(cordon("1"));
  drain("0");
  EXPECT_THAT(moving(), IsEmpty());
  EXPECT_FALSE(may_reboot("2"));
  ASSERT_TRUE(cell_->accept_intent());
  pass();
  EXPECT_EQ(moving()["vm"], "2");
}

// Hosts fall silent and lose their disks, and each new planner finds any store that there ever was.
TEST_F(Witnesses, APlannerThatTrustsItsIntentHasEveryConfirmedChange) {
  int trusted = 0, stopped = 0;
  for (unsigned seed = 0; seed < 100; ++seed) {
    hosts_.clear();
    store_.Clear();
    cell_.reset();
    start_with(2 + static_cast<int>(seed % 9));
    std::mt19937 dice(seed);
    std::vector<v1::Intent> stores = {{}, store_};
    std::vector<std::string> confirmed;
    for (int step = 0; step < 40; ++step) {
      std::string name = std::to_string(dice() % hosts_.size());
      uint64_t action = dice() % 12;
      if (action < 3) {
        hosts_[name].silent = true;
      } else if (action < 7) {
        restart_agent(name, action == 3 ? std::optional(v1::Intent()) : std::nullopt);
      } else if (action < 10) {
        if (cordon(name, 200ms)) confirmed.push_back(name);
      } else {
        store_ = stores[dice() % stores.size()];
        elect();
        ++(cell_->trusts_intent() ? trusted : stopped);
      }
      pass(50ms * (dice() % 2 == 0 ? 1 : dice() % 80));
      stores.push_back(store_);
      if (!cell_->trusts_intent()) continue;
      for (const std::string& host : confirmed) ASSERT_TRUE(is_cordoned(host)) << "seed " << seed;
    }
  }
  EXPECT_GT(trusted, 100);
  EXPECT_GT(stopped, 10);
}

// The first planner's clock is an hour ahead, and only one host hears of its last change.
TEST_F(Witnesses, OneIsNotReplacedWhileItsFirstCopyIsOnItsWay) {
  for (const char* host : {"a", "b", "c"}) add_host(host, 0);
  cell_.emplace("cell", policy_, now_, 1, 1);
  pass(kPlannerLease + 1s);
  ASSERT_TRUE(cell_->accept_intent());
  const int chosen = cell_->intent().witnesses().hosts_size();
  hosts_["b"].silent = true;
  pass();
  EXPECT_EQ(cell_->intent().witnesses().hosts_size(), chosen);
}

TEST_F(Witnesses, AnUnconfirmedChangeFromAFastClockUndoesNoConfirmedOne) {
  for (bool is_same_planner : {true, false}) {
    hosts_.clear();
    store_.Clear();
    cell_.reset();
    start_with(5);
    clock_ahead_ = 1h;
    elect();
    v1::Intent old = store_;
    for (const char* host : {"1", "2", "3", "4"}) hosts_[host].silent = true;
    ASSERT_FALSE(cordon("0"));

    store_ = old;
    for (auto& [name, host] : hosts_) host.silent = name == "0";
    clock_ahead_ = 0s;
    elect();
    ASSERT_TRUE(cordon("1"));
    restart_agent("0");
    is_same_planner ? pass(kPlannerLease + 1s) : elect();
    EXPECT_THAT(cell_->doubt(), HasSubstr("were lost"));
    EXPECT_TRUE(is_cordoned("1") || !is_same_planner);

    ASSERT_TRUE(cell_->accept_intent());
    ASSERT_TRUE(cordon("1"));
    elect();
    EXPECT_EQ(cell_->doubt(), "");
  }
}

TEST_F(Witnesses, ALossThatShowsOnlyUnderALaterPlannerStopsItOnce) {
  start_with(3);
  v1::Intent old = store_;
  ASSERT_TRUE(cordon("1"));
  v1::Intent lost = store_;
  store_ = old;
  for (const char* host : {"0", "1"}) restart_agent(host, old);
  hosts_["2"].silent = true;
  elect();
  ASSERT_TRUE(cordon("0"));
  elect();
  ASSERT_EQ(cell_->doubt(), "");

  restart_agent("2");
  pass();
  EXPECT_THAT(cell_->doubt(), HasSubstr("were lost"));
  ASSERT_TRUE(cell_->accept_intent());
  pass();
  restart_agent("2", lost);
  restart_agent("1", old);
  elect();
  EXPECT_EQ(cell_->doubt(), "");
}

TEST_F(Witnesses, ACopyFromManyTermsAgoStopsNothing) {
  start_with(3);
  v1::Intent ancient = store_;
  for (int term = 0; term < 300; ++term) {
    elect();
    ASSERT_TRUE(term % 2 == 0 ? cell_->cordon("0") : cell_->uncordon("0"));
    pass(200ms);
  }
  restart_agent("2", ancient);
  pass();
  EXPECT_EQ(cell_->doubt(), "");
  EXPECT_LT(store_.ByteSizeLong(), 8 * kKiB);
}

// An old intent says that the lock was given back, and the host has taken it again since.
TEST_F(Witnesses, AnOldSteadyStateTakesNoLaterGrantFromAHostsDisk) {
  start_with(2);
  add_vm("1", "vm", 10);
  ASSERT_TRUE(may_reboot("0"));
  ASSERT_TRUE(cell_->handle_steady("0"));
  v1::Intent old = cell_->intent();
  pass();
  ASSERT_TRUE(may_reboot("0"));

  store_ = old;
  for (const char* host : {"0", "1"}) restart_agent(host, old);
  hosts_["0"].report.set_granted(true);
  elect();
  pass();
  drain("1");
  EXPECT_TRUE(hosts_["0"].report.granted());
  EXPECT_THAT(moving(), IsEmpty());
}

}  // namespace
}  // namespace pageferry::fleet

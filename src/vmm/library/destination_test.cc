#include <gmock/gmock.h>
#include <unistd.h>

#include "vmm/library/test_vmm.h"

namespace pageferry {
namespace {

class DestinationTest : public LibraryTest {
 protected:
  static constexpr uint64_t kBitmapOffset = 4 * kKiB + 8;

  void begin() {
    attach(PAGEFERRY_INCOMING);
    must(session().memory().allocate(region_->pages(0, 8)));
    must(agent_->begin(ledger_, kBitmapOffset).get());
  }

  // Leaves the load callback waiting for page 3.
  void start_stuck_load() {
    behaviour_["load x"] = [this] { return region_->read(3) == 7 ? 0 : -1; };
    begin();
    agent_->load("x");
    EXPECT_THAT(next_fault(), testing::FieldsAre(0, 12 * kKiB, testing::Ne(ThreadId{})));
  }

  Fault next_fault() {
    Fault fault;
    FaultQueues faults = session().all_faults();
    const FaultQueue& queue = *faults.all().front();  // The region is one stripe.
    pollfd readable{.fd = queue.fd(), .events = POLLIN};
    while (must(queue.read({&fault, 1})) == 0) wait_for({&readable, 1});
    return fault;
  }

  void place_page_3() {
    *session().memory().at(0, 12 * kKiB) = std::byte{7};
    must(session().all_faults().place(region_->pages(3, 1), region_->file()));
  }

  void set_word(const Fd& ledger, uint64_t index, uint64_t word) {
    ASSERT_EQ(::pwrite(ledger.get(), &word, 8, static_cast<off_t>(kBitmapOffset + 8 * index)), 8);
  }

  std::vector<uint64_t> pages_here() {
    std::vector<uint64_t> pages;
    for (uint64_t page = 0; page < 140; ++page) {
      if (pageferry_page_is_here(vm_, region_->page(page) + 100) == 1) pages.push_back(page);
    }
    return pages;
  }
};

TEST_F(DestinationTest, DropsWhatTheRegionsHeld) {
  *region_->page(3) = 99;
  begin();
  EXPECT_EQ(*session().memory().at(0, 12 * kKiB), std::byte{0});
  auto touch = region_->read_async(3);
  next_fault();
  place_page_3();
  EXPECT_EQ(touch.get(), 7);
}

TEST_F(DestinationTest, ArrivesAndMovesAgain) {
  begin();
  EXPECT_TRUE(session().incoming());
  EXPECT_THAT(agent_->pause().get(), FailsWith("no migration from"));
  EXPECT_THAT(agent_->resume().get(), FailsWith("has not loaded"));
  must(agent_->load("x").get());
  must(agent_->resume().get());
  EXPECT_THAT(agent_->begin(new_ledger(), 0).get(), FailsWith("earlier migration"));
  must(session().all_faults().release());
  session().end(PAGEFERRY_ARRIVED);

  restart_agent();
  EXPECT_FALSE(session().incoming());
  must(agent_->load("y").get());
  must(agent_->resume().get());
  session().end(PAGEFERRY_ARRIVED);
  must(session().writes().start());
  must(agent_->begin(new_ledger()).get());
  must(agent_->pause().get());
  must(agent_->resume().get());
  EXPECT_EQ(calls(), (Calls{"load x", "resume", "arrived", "pause", "save", "resume"}));
}

TEST_F(DestinationTest, AFailedLoadIsFinal) {
  behaviour_["load x"] = [] { return 3; };
  begin();
  EXPECT_THAT(agent_->load("x").get(), FailsWith("load failed with 3"));
  EXPECT_THAT(agent_->load("y").get(), FailsWith("load failed with 3"));
  EXPECT_THAT(agent_->resume().get(), FailsWith("has not loaded"));
  EXPECT_EQ(calls(), Calls{"load x"});
}

TEST_F(DestinationTest, ALoadThatWaitsForMemoryOutlivesItsAgent) {
  start_stuck_load();
  restart_agent();
  auto loaded = agent_->load("x");
  session().all_faults().wake_all();
  EXPECT_THAT(next_fault(), testing::FieldsAre(0, 12 * kKiB, testing::Ne(ThreadId{})));
  place_page_3();
  must(loaded.get());
  EXPECT_EQ(calls(), Calls{"load x"});
}

TEST_F(DestinationTest, DiscardedOvertakesALoadThatWaitsForMemory) {
  start_stuck_load();
  auto resumed = agent_->resume();
  session().end(PAGEFERRY_DISCARDED);
  EXPECT_EQ(calls(2), (Calls{"load x", "discarded"}));
  place_page_3();
  EXPECT_THAT(resumed.get(), FailsWith("given up"));
  EXPECT_EQ(calls().size(), 2);
}

TEST_F(DestinationTest, CanBeDiscardedBeforeItBegan) {
  attach(PAGEFERRY_INCOMING);
  session().end(PAGEFERRY_DISCARDED);
  EXPECT_THAT(agent_->begin(ledger_, 0).get(), FailsWith("discarded"));
  EXPECT_EQ(calls(), Calls{"discarded"});
}

TEST_F(DestinationTest, KnowsWhichPagesAreHere) {
  regions_ = {{region_->page(0), 65 * 4 * kKiB, region_->fd(), 0},
              {region_->page(65), 75 * 4 * kKiB, region_->fd(), 65 * 4 * kKiB}};
  attach(PAGEFERRY_INCOMING);
  set_word(ledger_, 0, 0b101);
  EXPECT_THAT(pages_here(), testing::IsEmpty());
  EXPECT_THAT(agent_->begin(ledger_, 8 * kKiB - 24).get(), FailsWith("bitmap of 32 bytes"));
  must(agent_->begin(ledger_, kBitmapOffset).get());
  set_word(ledger_, 1, 0b1);
  set_word(ledger_, 3, 0b10);
  EXPECT_THAT(pages_here(), testing::ElementsAre(0, 2, 64, 130));

  Fd second = new_ledger();
  set_word(second, 2, 0b1);
  must(agent_->begin(second, kBitmapOffset).get());
  EXPECT_THAT(pages_here(), testing::ElementsAre(65));
  session().end(PAGEFERRY_ARRIVED);
  calls(1);
  EXPECT_THAT(pages_here(), testing::SizeIs(140));
}

using DestinationDeathTest = DestinationTest;

TEST_F(DestinationDeathTest, DetachingForbidsMemoryThatNeverCame) {
  begin();
  pageferry_detach(std::exchange(vm_, nullptr));
  agent_.reset();
  EXPECT_DEATH(region_->read(0), "");
}

TEST_F(DestinationDeathTest, DetachingDoesNotWaitForAStuckLoad) {
  auto detach_and_exit = [&] {
    start_stuck_load();
    pageferry_detach(vm_);
    agent_.reset();
    ::_exit(0);
  };
  EXPECT_EXIT(detach_and_exit(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace pageferry

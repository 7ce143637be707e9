#include "core/migration/test_pair.h"

namespace pageferry {
namespace {

using enum Stage;
using testing::HasSubstr;

constexpr ChunkIndex kWindow{kWindowChunks}, kAll{kGiB / kChunkBytes};

// The destination has said that it is ready, and has none of its huge pages yet.
class Allocating : public TestPair {
 protected:
  Allocating() : TestPair({{kGiB, 2 * kMiB}}) {
    source_ledger_.ledger.update([&](Record& record) {
      record.fixed_passes = -1;
      record.started = now_;
    });
    restart_source();
    destination_->await_huge_pages();
    EXPECT_TRUE(run_until([&] { return source_->stage() == kCopying; }));
  }

  bool comes_to_scan() {
    return run_until([&] { return source_->next_task() == Task::kScan; });
  }
  bool comes_to_pause() {
    return run_until([&] { return source_->stage() > kCopying; });
  }
};

TEST_F(Allocating, TheFirstPassKeepsBehindTheAllocation) {
  EXPECT_FALSE(comes_to_scan());
  EXPECT_TRUE(destination_->source_follows_allocation());
  EXPECT_TRUE(destination_->handle_huge_pages(kWindow, now_));
  ASSERT_TRUE(comes_to_scan());
  Scan scan = *source_->next_scan();
  EXPECT_EQ(scan.chunks.limit, kWindow);
  source_->handle_scanned(scan, Findings(scan), now_);
  EXPECT_FALSE(comes_to_scan());
  destination_->handle_huge_pages(kAll, now_);
  EXPECT_TRUE(comes_to_scan());
}

TEST_F(Allocating, AnOrderToSwitchOverWaitsForTheLastPageAndSaysSo) {
  ASSERT_TRUE(source_->switch_over(now_));
  EXPECT_FALSE(comes_to_pause());
  EXPECT_THAT(source_->summary(now_ + 3s).waiting_for, HasSubstr("allocate the VM's huge pages"));
  destination_->handle_huge_pages(kAll, now_);
  EXPECT_TRUE(comes_to_pause());
}

TEST_F(Allocating, RestartedAgentsDoNotTakeThePagesForAllocated) {
  restart_source();
  restart_destination();
  destination_->await_huge_pages();
  EXPECT_TRUE(destination_->lacks_huge_pages());
  ASSERT_TRUE(source_->switch_over(now_));
  EXPECT_FALSE(comes_to_pause());
}

TEST_F(Allocating, APageThatCannotBeHadLeavesTheVmAtTheSource) {
  EXPECT_FALSE(destination_->handle_huge_pages(fail("too few huge pages"), now_));
  ASSERT_TRUE(run_to_end());
  EXPECT_EQ(source_->stage(), kFailed);
  EXPECT_THAT(std::string(source_ledger_.ledger.record().reason.view()), HasSubstr("too few"));
  EXPECT_TRUE(runs_at_source_);
}

TEST_F(TestPair, ASourceWithoutPrecopyWantsAllHugePagesFirst) {
  ASSERT_TRUE(run_until([&] { return source_->stage() >= kCopying; }));
  EXPECT_FALSE(destination_->source_follows_allocation());
}

}  // namespace
}  // namespace pageferry

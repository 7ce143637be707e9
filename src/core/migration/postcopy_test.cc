#include "core/migration/test_pair.h"

namespace pageferry {
namespace {

using testing::ElementsAre;

std::vector<uint64_t> numbers_of(const std::vector<wire::Chunk>& chunks) {
  std::vector<uint64_t> numbers;
  for (const wire::Chunk& chunk : chunks) numbers.push_back(chunk.chunk.value);
  return numbers;
}

// The VM runs at the destination, and bulk has delivered three of the first page's eight chunks.
class Postcopy : public TestPair {
 protected:
  void SetUp() override {
    ASSERT_TRUE(run_until([&] { return runs_at_destination_ && bulk_.sent.size() == 3; }));
  }

  bool fault_is_served(PageIndex page) {
    EXPECT_FALSE(destination_->handle_fault(page, now_));
    return run_until([&] { return std::ranges::count(placed_, page.value) > 0; });
  }
};

TEST_F(Postcopy, AFaultTakesOverTheRestOfAHalfSentPage) {
  ASSERT_TRUE(fault_is_served({0}));
  EXPECT_THAT(numbers_of(bulk_.sent), ElementsAre(0, 1, 2));
  EXPECT_THAT(numbers_of(urgent_.sent), ElementsAre(3, 4, 5, 6, 7));
}

TEST_F(Postcopy, AFaultInterruptsBulkInTheMiddleOfAnotherPage) {
  ASSERT_TRUE(fault_is_served({1}));
  EXPECT_THAT(placed_, ElementsAre(1));
  ASSERT_TRUE(run_to_end());
  EXPECT_THAT(placed_, ElementsAre(1, 0));
  EXPECT_EQ(urgent_.sent.size() + bulk_.sent.size(), 16);
}

TEST_F(Postcopy, AChunkStuckHalfwayIsSentAgainAndItsRestTouchesNothing) {
  bulk_.delivers = false;
  ASSERT_TRUE(run_until([&] { return bulk_.sent.size() == 4; }));
  wire::Frame stuck = bulk_.sent.back();
  ASSERT_TRUE(destination_->begin_frame(kBulkLane, stuck, now_));

  ASSERT_TRUE(fault_is_served({0}));
  EXPECT_EQ(finish(kBulkLane, stuck), 0);
  EXPECT_THAT(placed_, ElementsAre(0));
}

TEST_F(Postcopy, ADuplicateNeverTouchesASealedPageEvenAfterARestart) {
  ASSERT_TRUE(fault_is_served({0}));
  wire::Chunk duplicate = bulk_.sent.front();
  EXPECT_EQ(receive(kBulkLane, duplicate), 0);
  restart_destination();
  duplicate.sequence = {1000};
  EXPECT_EQ(receive(kBulkLane, duplicate), 0);
  EXPECT_THAT(placed_, ElementsAre(0));
}

TEST_F(Postcopy, FaultsGoFirstOnBulkWhileUrgentIsDown) {
  source_->handle_lane_down(kUrgentLane, {}, now_);
  destination_->handle_lane_down(kUrgentLane, now_);
  ASSERT_TRUE(fault_is_served({1}));
  EXPECT_THAT(placed_, ElementsAre(1));
}

TEST_F(Postcopy, ARequestOutlivesTheSourcesAgent) {
  urgent_.delivers = bulk_.delivers = false;
  EXPECT_FALSE(fault_is_served({1}));
  restart_source();
  urgent_.delivers = bulk_.delivers = true;
  ASSERT_TRUE(run_to_end());
  EXPECT_THAT(placed_, ElementsAre(1, 0));
}

TEST_F(Postcopy, ARequestOutOfRangeIsAnError) {
  EXPECT_FALSE(source_->handle_frame(kUrgentLane, wire::Request{{2}}, now_));
}

}  // namespace
}  // namespace pageferry

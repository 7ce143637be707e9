#include "core/testing.h"
#include "core/transfer/sender.h"

namespace pageferry {
namespace {

constexpr LaneId urgent(unsigned index) { return LaneId::of(Channel::kUrgent, index); }
constexpr LaneId kListener = urgent(0);

// A paused VM whose pages each lack some blocks at the destination, with eight idle urgent lanes.
class Storm {
 public:
  explicit Storm(BlockMask lacking = 1, uint16_t peer_version = wire::kVersion,
                 uint64_t page_bytes = 2 * kMiB)
      : test_{{}, {{std::max(kGiB, 2 * page_bytes), page_bytes}}} {
    sender_.handle_peer_version(peer_version);
    sender_.flow().handle_greeting(400us);
    sender_.freeze();
    for (ChunkIndex chunk; chunk < test_.layout.chunk_limit(); ++chunk)
      test_.ledger.settled().add(chunk, ~lacking);
    for (LaneId lane : LaneSet::of(Channel::kUrgent)) sender_.handle_lane_up(lane);
    for (LaneId lane : LaneSet::of(Channel::kUrgent)) poll(lane);
  }

  // Returns what the lane that heard the requests is to do next.
  SourceStep ask_for(uint64_t pages) {
    std::vector<wire::Request> requests;
    for (; pages > 0; --pages) requests.push_back({{asked_++}});
    sender_.handle_requests(requests, now_);
    return poll(kListener);
  }

  // The last scan finds all memory written.
  void scan() {
    while (auto next = sweep_.next_scan()) sweep_.handle_scanned(*next, Findings(*next));
  }

  SourceStep poll(LaneId lane) { return sender_.poll(lane, now_); }
  Batch take(LaneId lane) { return std::get<Batch>(poll(lane)); }
  LaneSet woken() { return std::exchange(wakeups_, {}).lanes; }
  void pass(Duration time) { now_ += time; }
  Instant now() const { return now_; }
  Sender& sender() { return sender_; }

  // Hands in a batch whose blocks have each come to so many bytes. Returns whether it is sent.
  bool finish(LaneId lane, Batch batch, uint64_t block_bytes = kBlockBytes) {
    uint64_t blocks = 0;
    for (Piece& piece : batch) blocks += std::popcount(piece.changes.data = piece.doubtful());
    sender_.handle_diffed(lane, batch, blocks * block_bytes);
    SourceStep step = poll(lane);
    const auto* frame = std::get_if<wire::Frame>(&step);
    if (frame == nullptr) return false;
    now_ += 400us;
    return sender_.handle_ack(lane, {std::get<wire::Patches>(*frame).sequence}, now_).has_value();
  }

 private:
  Instant now_ = kStart;
  uint64_t asked_ = 0;
  TestLedger test_;
  BlockTable table_{test_.ledger};
  Sweep sweep_{table_};
  LinkScheduler link_{Rate::gbit(25), 2 * kChunkBytes};
  Wakeups wakeups_;
  Sender sender_{{1}, table_, sweep_, link_, wakeups_};
};

TEST(Storm, TheFirstUrgentLaneLeavesPagesToTheOthers) {
  Storm storm;
  EXPECT_TRUE(std::holds_alternative<Wait>(storm.ask_for(1)));
  EXPECT_EQ(*storm.woken(), urgent(1));
  EXPECT_EQ(storm.take(urgent(1)).size(), 8);
}

TEST(Storm, TheFirstUrgentLaneCarriesPagesIfNoOtherIsFit) {
  Storm storm;
  SourceStep step = storm.ask_for(1);
  // None of the lanes that it wakes comes.
  for (int lanes = 1; lanes < 8; ++lanes) {
    storm.pass(std::get<Wait>(step).until - storm.now());
    step = storm.poll(kListener);
  }
  EXPECT_TRUE(std::holds_alternative<Batch>(step));
  EXPECT_LE(storm.now() - kStart, 7ms);
}

TEST(Storm, ALongPageHasTheFirstUrgentLaneTooAndBulkRests) {
  Storm storm(kAllBlocks, wire::kVersion, kGiB);
  storm.sender().handle_lane_up(kBulkLane);
  storm.scan();
  EXPECT_TRUE(std::holds_alternative<Batch>(storm.ask_for(1)));
  EXPECT_TRUE(std::holds_alternative<Wait>(storm.poll(kBulkLane)));
}

size_t count_lanes_that_join(Storm& storm) {
  size_t lanes = 0;
  for (LaneSet woken = storm.woken(); !woken.empty(); woken = storm.woken()) {
    for (LaneId lane : woken) lanes += std::holds_alternative<Batch>(storm.poll(lane)) ? 1 : 0;
  }
  return lanes;
}

TEST(Storm, ManyWaitingPagesWakeAllLanesAndAFewLargeOnesOnlyThree) {
  Storm many;
  many.ask_for(300);
  EXPECT_EQ(count_lanes_that_join(many), 7);
  Storm few(kAllBlocks);
  few.ask_for(4);
  EXPECT_EQ(count_lanes_that_join(few), 3);
}

TEST(Storm, SmallPagesWakeOnlyAsManyLanesAsTheyFillBatches) {
  Storm storm(kAllBlocks, wire::kVersion, kBlockBytes);
  storm.ask_for(15);
  EXPECT_EQ(storm.woken().size(), 1);
  Batch batch = storm.take(urgent(1));
  EXPECT_EQ(batch.size(), 8);
  EXPECT_TRUE(storm.finish(urgent(1), batch));
  EXPECT_TRUE(storm.woken().empty());
  storm.ask_for(300);
  EXPECT_EQ(count_lanes_that_join(storm), 6);
}

TEST(Storm, BulkRestsInABurstOfSmallPagesButNotInAStormThatLasts) {
  Storm storm(kAllBlocks, wire::kVersion, kBlockBytes);
  storm.sender().handle_lane_up(kBulkLane);
  storm.scan();
  storm.ask_for(40);
  EXPECT_TRUE(std::holds_alternative<Wait>(storm.poll(kBulkLane)));
  storm.pass(20ms);
  storm.poll(urgent(1));
  EXPECT_TRUE(std::holds_alternative<Batch>(storm.poll(kBulkLane)));
}

TEST(Burst, IsAtMostAFifthOfTheTimeHoweverOftenStormsCome) {
  Burst burst;
  int in_bursts = 0;
  for (int ms = 0; ms < 10'000; ++ms) {
    burst.handle_time(ms % 10 < 5, kStart + 1ms * ms);
    in_bursts += burst.is_on() ? 1 : 0;
  }
  EXPECT_THAT(in_bursts, testing::AllOf(testing::Ge(1000), testing::Le(2050)));
}

TEST(Storm, AnotherLaneTakesOverTheBatchOfALaneThatHasLostItsCore) {
  Storm storm;
  Wait wait = std::get<Wait>(storm.ask_for(1));
  Batch stuck = storm.take(urgent(1));
  storm.woken();
  EXPECT_LE(wait.until, kStart + 1ms);
  storm.pass(1ms);
  storm.poll(kListener);
  ASSERT_TRUE(storm.woken().contains(urgent(2)));
  Batch again = storm.take(urgent(2));
  EXPECT_EQ(again[0].chunk, stuck[0].chunk);

  EXPECT_FALSE(storm.finish(urgent(1), stuck));
  EXPECT_TRUE(storm.finish(urgent(2), again));
  EXPECT_FALSE(storm.sender().has_faults());
}

TEST(Storm, LanesThatAreAllSlowDoNotTakeABatchFromEachOtherForEver) {
  Storm storm;
  storm.ask_for(1);
  int tries = 0;
  for (bool is_sent = false; !is_sent && tries < 100; ++tries) {
    Batch batch = storm.take(urgent(1));
    storm.pass(50ms);
    storm.poll(kListener);
    storm.sender().handle_diffed(urgent(1), batch);
    is_sent = storm.sender().carries_urgent(urgent(1));
  }
  EXPECT_LE(tries, 7);
}

uint64_t blocks_in_a_later_batch(Storm& storm, uint64_t pages, uint64_t block_bytes) {
  storm.ask_for(pages);
  for (int batches = 0; batches < 3; ++batches)
    EXPECT_TRUE(storm.finish(urgent(1), storm.take(urgent(1)), block_bytes));
  uint64_t blocks = 0;
  for (const Piece& piece : storm.take(urgent(1))) blocks += std::popcount(piece.doubtful());
  return blocks;
}

TEST(Storm, ABatchOfPatchesHasMoreBlocksThanOneOfWholeBlocks) {
  Storm whole(0xff), patched(0xff);
  EXPECT_EQ(blocks_in_a_later_batch(whole, 300, kBlockBytes), 56);
  EXPECT_EQ(blocks_in_a_later_batch(patched, 300, 300), 240);
}

TEST(Storm, ABatchOfPatchesStaysSmallForAFewPagesOrAPeerOfVersion9) {
  Storm few(0xff), old(0xff, 9);
  EXPECT_EQ(blocks_in_a_later_batch(few, 6, 300), 56);
  EXPECT_EQ(blocks_in_a_later_batch(old, 300, 300), 56);
}

}  // namespace
}  // namespace pageferry

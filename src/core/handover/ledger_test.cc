#include "core/handover/ledger.h"

#include "core/testing.h"

namespace pageferry {
namespace {

const std::vector<RegionShape> kShapes{{4 * kMiB, 2 * kMiB}};

TEST(Ledger, OutlivesItsAgent) {
  TestLedger test({.role = Role::kDestination, .id = {7}}, kShapes);
  test.ledger.advance(Stage::kHandedOver, kStart, "why");
  test.ledger.settled().add({3}, 0b101);
  test.ledger.seals().set(PageIndex{1}, true);

  Ledger again = test.reopen().value();
  EXPECT_EQ(again.record().id, MigrationId{7});
  EXPECT_EQ(again.stage(), Stage::kHandedOver);
  EXPECT_EQ(again.record().handed_over, kStart);
  EXPECT_EQ(again.record().reason.view(), "why");
  EXPECT_EQ(again.settled().bytes(), 2 * kBlockBytes);
  EXPECT_FALSE(again.is_sealed({0}));
  EXPECT_TRUE(again.is_sealed({1}));
}

TEST(Ledger, AnUpdateThatIsCutShortLeavesTheOldRecord) {
  TestLedger test({}, kShapes);
  uint64_t& current_slot = test.words[1];
  uint64_t before = current_slot;
  test.ledger.advance(Stage::kHandedOver, kStart);
  current_slot = before;
  EXPECT_EQ(test.reopen().value().stage(), Stage::kPreparing);
}

TEST(Ledger, ItsPartsDoNotOverlap) {
  TestLedger test({}, kShapes);
  for (ChunkIndex chunk; chunk < test.layout.chunk_limit(); ++chunk) {
    std::ranges::fill(test.ledger.fingerprints(chunk), Fingerprint{kAllBlocks, kAllBlocks});
    test.ledger.fingerprinted()[chunk] = 1;
  }
  EXPECT_EQ(test.ledger.settled().bytes(), 0);
  EXPECT_EQ(test.ledger.fingerprinted().bytes(), 16 * kBlockBytes);
  EXPECT_EQ(test.ledger.fingerprints({0})[0][0], kAllBlocks);
}

TEST(Ledger, RefusesMemoryThatIsShortOrForeign) {
  TestLedger test({}, kShapes);
  EXPECT_FALSE(Ledger::open(test.memory().first(8), test.layout));
  EXPECT_FALSE(Ledger::open(test.memory().first(test.memory().size() - 8), test.layout));
  test.words[0] ^= 1;
  EXPECT_FALSE(test.reopen());
}

TEST(Ledger, RefusesARecordThatIsUnsafeToComputeWith) {
  for (const Record& record : {Record{.stage = static_cast<Stage>(99)},
                               Record{.started = Instant::min()}, Record{.ended = kNever - 1ns}}) {
    EXPECT_FALSE(TestLedger(record, kShapes).reopen());
  }
}

}  // namespace
}  // namespace pageferry

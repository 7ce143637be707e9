#include "agent/migration/comparer.h"

#include <unistd.h>

#include "core/testing.h"
#include "memory/test_region.h"

namespace pageferry {
namespace {

// Of the first four blocks, which were zeros when they were sent, the second has changed.
class ComparerTest : public OnEachPageSize {
 protected:
  Piece compare(Piece piece, bool cut_short = false) {
    TestLedger test({}, {{region_->bytes(), GetParam()}});
    std::array<std::byte, kBlockBytes> zeros{};
    Fingerprint of_zeros = Fingerprinter(test.ledger.record().key)(zeros.data());
    std::span fingerprints = test.ledger.fingerprints({0});
    std::ranges::fill(fingerprints, of_zeros);
    region_->page(0)[kBlockBytes] = 1;
    GuestMemory memory = region_->map();
    EXPECT_TRUE(!cut_short || ::ftruncate(region_->fd(), 0) == 0);

    Comparer(test.ledger).compare(piece, memory);
    EXPECT_THAT(fingerprints, testing::Each(of_zeros));
    return piece;
  }
};
INSTANTIATE_TEST_SUITE_P(, ComparerTest, OnEachPageSize::sizes());

TEST_P(ComparerTest, OnlyComparableBlocksThatMatchAreUnchanged) {
  Piece piece = compare({.blocks = 0b1111, .comparable = 0b1011});
  EXPECT_EQ(piece.unchanged, 0b1001);
  EXPECT_TRUE(piece.compared);
}

TEST_P(ComparerTest, MemoryThatIsGoneDoesNotPassForZeros) {
  Piece piece = compare({.blocks = 0b1111, .comparable = 0b1111}, true);
  EXPECT_EQ(piece.unchanged, 0);
  EXPECT_FALSE(piece.compared);
}

}  // namespace
}  // namespace pageferry

#include "agent/migration/audit.h"

#include <unistd.h>

#include "core/testing.h"
#include "delta/fingerprinter.h"
#include "memory/test_region.h"

namespace pageferry {
namespace {

// Of the first chunk, precopy has sent blocks 0 to 3 as zeros, and blocks 4 and 5 are holes that
// were never sent. Tracking vouches for all of those but block 3.
class AuditTest : public OnEachPageSize {
 protected:
  void SetUp() override {
    OnEachPageSize::SetUp();
    if (IsSkipped()) return;
    test_.emplace(Record(), std::vector<RegionShape>{{region_->bytes(), GetParam()}});
    memory_ = region_->map();
    std::array<std::byte, kBlockBytes> zeros{};
    std::ranges::fill(ledger().fingerprints({0}).first(4),
                      Fingerprinter(ledger().record().key)(zeros.data()));
    ledger().fingerprinted()[ChunkIndex{0}] = 0b1111;
    ledger().note_sending({0});
  }

  Ledger& ledger() { return test_->ledger; }
  void write_block(uint64_t index) { region_->page(0)[index * kBlockBytes + 7] = 1; }
  AuditResult audit(bool gives_up = false) {
    auto trusted = [](ChunkIndex chunk) { return BlockMask{chunk.value == 0 ? 0b110111U : 0}; };
    return audit_memory(ledger(), *memory_, trusted, 2, [&] { return gives_up; });
  }

  std::optional<TestLedger> test_;
  std::optional<GuestMemory> memory_;
};
INSTANTIATE_TEST_SUITE_P(, AuditTest, OnEachPageSize::sizes());

TEST_P(AuditTest, AWriteThatTrackingHasReportedIsNoMiss) {
  write_block(3);
  write_block(6);
  EXPECT_EQ(audit().verdict(), Audit::kClean);
}

TEST_P(AuditTest, CountsMissedWritesToSentBlocksAndToHoles) {
  write_block(1);
  write_block(5);
  EXPECT_EQ(audit().stale_blocks, 2);
  EXPECT_EQ(audit().verdict(), Audit::kStale);
}

TEST_P(AuditTest, IsUnknownWhenItGivesUp) {
  EXPECT_EQ(audit(/*gives_up=*/true).verdict(), Audit::kUnknown);
}

TEST_P(AuditTest, IsUnknownWhenTheMemoryHasGone) {
  ASSERT_EQ(::ftruncate(region_->fd(), 0), 0);
  EXPECT_EQ(audit().verdict(), Audit::kUnknown);
}

TEST_P(AuditTest, IsUnknownWhenAFingerprintIsLost) {
  write_block(1);
  ledger().fingerprints({0})[1] = {};
  EXPECT_EQ(audit().verdict(), Audit::kUnknown);
}

}  // namespace
}  // namespace pageferry

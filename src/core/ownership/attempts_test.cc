#include "core/ownership/attempts.h"

#include "core/ownership/testing.h"

namespace pageferry::ownership {
namespace {

using enum Role;

class PickUp : public testing::Test {
 protected:
  Ledger ledger_of(const Record& record) {
    std::ranges::fill(words_, 0);
    return Ledger::create(std::as_writable_bytes(std::span(words_)), layout_, record);
  }

  const Layout layout_{std::vector<RegionShape>{{kMiB, kBlockBytes}}};
  std::vector<uint64_t> words_ = std::vector<uint64_t>(Ledger::bytes_for(kDestination, layout_));
};

TEST(Attempts, OneIsSupersededOnlyByAnotherThatHasTakenTheVm) {
  const Record stalled = attempt_at(Stage::kPaused);
  const Record loaded[] = {attempt_at(Stage::kPaused, kSecond)};
  const Record owner[] = {attempt_at(Stage::kHandedOver, kSecond)};
  EXPECT_FALSE(is_superseded(stalled, loaded, kept(kSecond)));
  EXPECT_TRUE(is_superseded(stalled, owner, {}));
  EXPECT_TRUE(is_superseded(stalled, {}, ended(paused(kDestination, kSecond), Outcome::kLost)));
  EXPECT_FALSE(is_superseded(stalled, {}, ended(paused(kDestination), Outcome::kCompleted)));
  EXPECT_FALSE(is_superseded(attempt_at(Stage::kHandedOver), owner, {}));
}

TEST(Attempts, OneThatComesBackDoesNotEraseAnotherThatMayHaveRunTheVm) {
  const Move open = paused(kDestination, kSecond);
  EXPECT_FALSE(may_save(kept(), open, /*is_inherited=*/true));
  EXPECT_TRUE(may_save(kept(), open, /*is_inherited=*/false));
  EXPECT_TRUE(may_save(kept(), kept(kSecond), /*is_inherited=*/true));
  Move successor = kept();
  successor.followed = kSecond;
  EXPECT_TRUE(may_save(successor, open, /*is_inherited=*/true));
  EXPECT_FALSE(may_save(kept(), ended(open, Outcome::kCompleted), /*is_inherited=*/false));
}

TEST_F(PickUp, TheFailureOfAnotherAttemptDoesNotEndThisOne) {
  Ledger ledger = ledger_of(attempt_at(Stage::kCopying, kSecond));
  EXPECT_EQ(pick_up(ledger, kOwnVmm, {}, kept(), Instant()).value(), NotedBoots::kStand);
  EXPECT_EQ(ledger.stage(), Stage::kCopying);
  EXPECT_EQ(ledger.last_word(), LastWord::kAwaited);
}

TEST_F(PickUp, AnAttemptFailsIfAnotherHasTakenTheVmMeanwhile) {
  Ledger ledger = ledger_of(attempt_at(Stage::kPaused));
  const Move arrived = ended(paused(kDestination, kSecond), Outcome::kCompleted);
  EXPECT_TRUE(pick_up(ledger, kOwnVmm, {}, arrived, Instant()));
  EXPECT_EQ(ledger.stage(), Stage::kFailed);
}

TEST_F(PickUp, OnlyTheMigrationsOwnLedgerFromBeforeThePauseVoidsABoot) {
  auto boots = [&](Record record, VmmId vmm, const std::optional<Move>& saved) {
    Ledger ledger = ledger_of(record);
    return pick_up(ledger, vmm, {}, saved, Instant()).value();
  };
  Record record = attempt_at(Stage::kCopying);
  EXPECT_EQ(boots(record, kOwnVmm, paused(kDestination)), NotedBoots::kVoidInHistory);
  EXPECT_EQ(boots(record, kOwnVmm, {}), NotedBoots::kVoidInNote);
  EXPECT_EQ(boots(record, kOtherVmm, paused(kDestination)), NotedBoots::kStand);
  record.source_has_paused = 1;
  EXPECT_EQ(boots(record, kOwnVmm, paused(kDestination)), NotedBoots::kStand);
}

}  // namespace
}  // namespace pageferry::ownership

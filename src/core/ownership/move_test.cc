#include "core/ownership/move.h"

#include "core/ownership/testing.h"

namespace pageferry::ownership {
namespace {

using enum Role;

TEST(Move, OnlyADestinationThatHasFailedPromisesThatTheVmNeverRanThere) {
  EXPECT_TRUE(ending_of(kept()).never_resumed);
  EXPECT_FALSE(ending_of(ended(paused(kSource), Outcome::kFailed)).never_resumed);
  wire::Status unknown = ending_of(ended(paused(kDestination), Outcome::kUnknown));
  EXPECT_TRUE(unknown.stage == Stage::kLost && unknown.is_unsure && !unknown.never_resumed);
}

TEST(Move, ASourceThatHasLostAVmWhichWasToStayTellsTheEndingThatItChose) {
  Move lost = ended(paused(kSource), Outcome::kLost);
  lost.outcome_for_peer = Outcome::kCancelled;
  EXPECT_EQ(ending_of(lost).stage, Stage::kCancelled);
}

TEST(Move, AFailedAttemptIsKeptUntilTheSourcesLastWord) {
  const Layout layout{std::vector<RegionShape>{{kMiB, kBlockBytes}}};
  std::vector<uint64_t> words(Ledger::bytes_for(kDestination, layout));
  Ledger ledger =
      Ledger::create(std::as_writable_bytes(std::span(words)), layout, attempt_at(Stage::kCopying));
  ledger.note_last_word(LastWord::kAwaited);
  ledger.advance(Stage::kPaused, Instant());
  ledger.advance(Stage::kFailed, Instant());
  const Summary summary{.record = ledger.record()};
  EXPECT_EQ(move_of(summary, ledger, /*is_over=*/false).outcome, Outcome::kNone);
  EXPECT_EQ(move_of(summary, ledger, /*is_over=*/true).kept_in, Phase::kHandover);
  ledger.note_last_word(LastWord::kHeard);
  Move heard = move_of(summary, ledger, /*is_over=*/true);
  EXPECT_TRUE(heard.outcome == Outcome::kFailed && !heard.kept_in && heard.source_has_ended);
}

}  // namespace
}  // namespace pageferry::ownership

#include "core/lending/lending.h"

#include "core/testing.h"

namespace pageferry {
namespace {

constexpr Instant kLater = kStart + 1s;

class LendingTest : public testing::Test {
 protected:
  LendingTest() { restart(); }

  void restart() { lending_.emplace(test_.ledger, settings_, faults_, stalls_); }
  void fault(uint64_t page, uint64_t block) {
    lending_->handle_fault({page}, block * kBlockBytes, kStart);
  }
  void settle(ChunkRange chunks, BlockMask blocks, std::vector<PageRange> sealed = {}) {
    for (ChunkIndex chunk = chunks.first; chunk < chunks.limit; ++chunk) {
      test_.ledger.settled().add(chunk, blocks);
    }
    lending_->handle_settled(chunks, sealed, kStart);
    EXPECT_TRUE(sealed.empty());
  }
  void seal(uint64_t page) {
    test_.ledger.seals().set(PageIndex{page}, true);
    settle(test_.layout.footprint({page}).chunks, kAllBlocks, {{{page}, {page + 1}}});
  }
  void enlarge_budget() {
    settings_.least_budget = kGiB;
    restart();
  }
  bool makes_a_loan() {
    std::optional<Loan> loan = lending_->poll_loan();
    if (loan) lending_->handle_lent(*loan, kStart);
    return loan.has_value();
  }
  PageRange recalled() { return lending_->poll_recall().value_or(Recall{}).pages; }
  std::optional<wire::Frame> ask(LaneId lane, Instant now = kStart) {
    return lending_->poll_lane(lane, LaneSet::all(), now);
  }

  Settings::Lending settings_{.budget_percent = 0, .least_budget = 2 * kBlockBytes};
  TestLedger test_{{.role = Role::kDestination, .stage = Stage::kHandedOver},
                   {{8 * kMiB, 2 * kMiB}}};
  PendingFaults faults_;
  Stalls stalls_;
  std::optional<Lending> lending_;
};

TEST_F(LendingTest, OneLaneAsksAtOnceAndTheOthersIfThatWasInVain) {
  fault(1, 5);
  wire::Frame borrow = wire::Borrow{{8}, 0b110000};
  EXPECT_TRUE(ask(kUrgentLane) == borrow);
  EXPECT_FALSE(ask(kBulkLane));
  EXPECT_TRUE(ask(kBulkLane, kStart + 4ms) == borrow);
  EXPECT_FALSE(ask(kUrgentLane, kStart + 4ms));
  EXPECT_TRUE(ask(kUrgentLane, kStart + 10ms) == borrow);
}

TEST_F(LendingTest, LendsOnlyWhatIsSettled) {
  fault(0, 1);
  EXPECT_FALSE(lending_->poll_loan());
  settle({{0}, {1}}, 0b10);
  EXPECT_EQ(lending_->poll_loan().value().blocks, 0b10);
}

TEST_F(LendingTest, ARecallWaitsForTheLastLoanAndNoneFollowsIt) {
  fault(0, 0);
  seal(0);
  Loan loan = lending_->poll_loan().value();
  lending_->plan_recalls(kLater);
  fault(0, 0);
  EXPECT_FALSE(lending_->poll_recall());
  lending_->handle_lent(loan, kStart);
  EXPECT_EQ(lending_->poll_recall().value().wanted, 0);
  lending_->plan_recalls(kLater + 1s);  // The round holds back no loan any more.
  EXPECT_FALSE(lending_->poll_loan());

  lending_->handle_taken_back({{0}, {1}}, kStart + 1ms);
  EXPECT_EQ(lending_->figures(), (wire::LendingFigures{0, 2 * kBlockBytes, 0, 1ms}));
}

TEST_F(LendingTest, BeyondTheBudgetAFaultAsksForItsPageAndTakesRoomThatComesFree) {
  settle({{0}, {16}}, 0b11);
  fault(0, 0);
  lending_->handle_lent(lending_->poll_loan().value(), kStart);
  fault(1, 0);
  EXPECT_FALSE(lending_->poll_loan());
  EXPECT_EQ(faults_.poll(kUrgentLane, kStart), wire::Request{{1}});

  seal(0);
  lending_->plan_recalls(kLater);
  lending_->handle_taken_back(recalled(), kLater);
  lending_->plan_recalls(kLater);
  EXPECT_EQ(lending_->poll_loan().value().chunk, ChunkIndex{8});
}

TEST_F(LendingTest, ANewAgentKeepsTheSpansAndLendsFromNoneThatIsSealed) {
  fault(0, 0);
  seal(0);
  settings_.mappings = 1;
  restart();
  fault(0, 0);
  EXPECT_FALSE(lending_->poll_loan());
  EXPECT_EQ(lending_->poll_recall().value().pages, (PageRange{{0}, {1}}));
}

TEST_F(LendingTest, SealedPagesLendUntilTheyAreRecalledTogether) {
  enlarge_budget();
  seal(1);
  seal(0);
  EXPECT_TRUE(lending_->has_recall());
  EXPECT_LT(lending_->plan_recalls(kStart), kLater);
  EXPECT_FALSE(lending_->has_recall());
  fault(1, 0);
  EXPECT_TRUE(makes_a_loan());
  lending_->plan_recalls(kLater);
  EXPECT_EQ(recalled(), (PageRange{{0}, {2}}));
}

TEST_F(LendingTest, ARoundHoldsLoansUntilItIsOver) {
  enlarge_budget();
  seal(0);
  settle({{8}, {9}}, 0b11);
  lending_->plan_recalls(kLater);
  fault(1, 0);
  EXPECT_FALSE(makes_a_loan());
  lending_->handle_taken_back(recalled(), kLater);
  lending_->plan_recalls(kLater);
  EXPECT_TRUE(makes_a_loan());
  EXPECT_EQ(lending_->figures()->take_back_stall, kLater - kStart);
}

TEST_F(LendingTest, AHeldLoanIsDroppedIfItsPageIsRecalledMeanwhile) {
  seal(0);
  seal(2);
  lending_->plan_recalls(kLater);
  EXPECT_EQ(recalled(), (PageRange{{0}, {1}}));
  fault(2, 0);
  fault(2, 2);  // The budget is spent, so this one has the page recalled.
  EXPECT_EQ(recalled(), (PageRange{{2}, {3}}));
  lending_->plan_recalls(kLater + 1s);
  EXPECT_FALSE(lending_->poll_loan());
}

TEST_F(LendingTest, ARoundThatAPinHoldsUpStopsNeitherLoansNorTheNextRound) {
  enlarge_budget();
  seal(0);
  seal(2);
  Instant next = lending_->plan_recalls(kLater);
  EXPECT_EQ(recalled(), (PageRange{{0}, {1}}));
  fault(2, 0);
  next = lending_->plan_recalls(next);
  EXPECT_TRUE(makes_a_loan());
  while (!lending_->has_recall() && next < kLater + 1s) next = lending_->plan_recalls(next);
  EXPECT_EQ(recalled(), (PageRange{{2}, {3}}));
}

TEST_F(LendingTest, OnceAllHasArrivedTheRestIsRecalledAsOne) {
  seal(1);
  lending_->plan_recalls(kLater);
  lending_->handle_taken_back(recalled(), kLater);
  for (uint64_t page : {3, 0, 2}) seal(page);
  lending_->plan_recalls(lending_->plan_recalls(kLater));
  EXPECT_EQ(recalled(), (PageRange{{0}, {4}}));
  lending_->handle_taken_back({{0}, {4}}, kLater);
  EXPECT_FALSE(lending_->unfinished_work());
}

TEST_F(LendingTest, BeyondTheBudgetASealedPageIsRecalledAtOnce) {
  seal(0);
  seal(2);
  fault(0, 0);
  EXPECT_TRUE(makes_a_loan());
  fault(2, 0);
  EXPECT_EQ(recalled(), (PageRange{{2}, {3}}));
}

TEST(Spans, StayWellUnderTheKernelsLimitOnMappingsAt768GiB) {
  Layout layout(
      std::vector<RegionShape>{{766 * kGiB, 2 * kMiB}, {kMiB, kBlockBytes}, {2 * kGiB, kGiB}});
  uint64_t span_bytes = span_bytes_for(layout, Settings{}.lending.mappings);
  EXPECT_EQ(span_bytes, 32 * kMiB);
  EXPECT_EQ(cut_into_spans(layout, span_bytes).size(), 766 * 32 + 2);
}

}  // namespace
}  // namespace pageferry

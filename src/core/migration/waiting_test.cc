#include "core/migration/test_pair.h"

namespace pageferry {
namespace {

// A VM that rewrites everything, while another on its link is in postcopy.
class BesideAPostcopy : public TestPair {
 protected:
  BesideAPostcopy() {
    source_ledger_.ledger.update([](Record& record) { record.fixed_passes = -1; });
    restart_source();
    source_->handle_tracking(Tracking::kComparing);
  }

  // Returns how long it took for the VM to be paused.
  Duration run(Duration other_gets_on_for) {
    Instant began = now_;
    for (uint64_t remaining = kGiB; runs_at_source_ && now_ < began + 1min; now_ += 100ms) {
      if (now_ < began + other_gets_on_for) --remaining;
      link_.postcopies().handle_progress({2}, remaining, now_);
      Instant until = now_ + 10ms;
      EXPECT_TRUE(run_until([&] {
        if (auto scan = source_->next_scan()) source_->handle_scanned(*scan, Findings(*scan), now_);
        return now_ >= until || !runs_at_source_;
      }));
    }
    return now_ - began;
  }
};

TEST_F(BesideAPostcopy, ItWaitsOnlyWhileThatGetsOn) { EXPECT_NEAR(to_seconds(run(3s)), 3.5, 0.4); }

TEST_F(BesideAPostcopy, ItWaitsTenSecondsAtMost) { EXPECT_NEAR(to_seconds(run(1min)), 10.2, 0.3); }

TEST_F(BesideAPostcopy, ItDoesNotWaitIfAnOperatorSaysNow) {
  ASSERT_TRUE(source_->switch_over(now_));
  EXPECT_LT(run(1min), 1s);
}

class AtAFullDestination : public TestPair {
 protected:
  // Every second one lane calls, and is turned away.
  void refuse_for(Duration time, wire::Refusal refusal) {
    for (Instant end = now_ + time; now_ < end; now_ += 1s) {
      Result<> heard = source_->handle_frame(kUrgentLane, wire::Reject{.refusal = refusal}, now_);
      source_->handle_lane_down(kUrgentLane, heard.error(), now_);
      source_->handle_time(now_);
    }
  }
};

TEST_F(AtAFullDestination, AMoveWaitsItsTurnForAsLongAsTheDestinationAnswers) {
  refuse_for(10min, wire::Refusal::kNoSeat);
  const Summary waiting = source_->summary(now_);
  EXPECT_EQ(waiting.record.stage, Stage::kPreparing);
  EXPECT_TRUE(waiting.waiting_for.empty() && waiting.turn_awaited.starts_with("its turn"));
  EXPECT_GT(waiting.turn_wait, 9min);
  EXPECT_EQ(source_->need_for(kUrgentLane), Reconnector::Need::kSeat);
  EXPECT_EQ(source_->need_for(kBulkLane), Reconnector::Need::kNoSecondLane);

  refuse_for(source_settings_.peer_timeout + 1s, wire::Refusal::kOther);
  EXPECT_EQ(source_->stage(), Stage::kFailed);
}

class AfterTheLastPage : public TestPair {};

TEST_F(AfterTheLastPage, ASourceNamesALongAuditAndCallsItNoTrouble) {
  ASSERT_TRUE(run_until([&] { return source_->next_task() == Task::kRelease; }));
  EXPECT_EQ(source_->summary(now_).waiting_for, "");
  const Summary later = source_->summary(now_ + 10s);
  EXPECT_TRUE(later.is_auditing && later.waiting_for.contains("audit"));
  ASSERT_TRUE(run_to_end());
  EXPECT_FALSE(source_->summary(now_ + 10s).is_auditing);
}

}  // namespace
}  // namespace pageferry

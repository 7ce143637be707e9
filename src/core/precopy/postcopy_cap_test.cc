#include "core/precopy/postcopy_cap.h"

#include <gmock/gmock.h>

#include <functional>

namespace pageferry {
namespace {

using testing::HasSubstr;

// A VM of 10 GB on a link of 1 GB/s, whose precopy has stopped gaining after two passes.
class PostcopyCapTest : public testing::Test {
 protected:
  static constexpr Rate kLink{1e9};
  static constexpr uint64_t kMemory = 10'000'000'000;

  enum class End { kPaused, kStayed };

  // `writes` says how fast the guest dirties memory under a throttle.
  End play(Throttling throttling, const std::function<Rate(const Throttle&)>& writes) {
    PostcopyCap cap(terms_, now_, 30ms);
    cap.handle_throttling(throttling);
    cap.handle_comparing(comparing_);
    uint64_t bytes = kMemory;
    for (int pass = 1;; ++pass) {
      Duration length = kLink.time_for(bytes) + 1ms;
      now_ += length;
      cap.handle_pass({bytes, length}, now_);
      forecast_ = *cap.forecast();
      if (pass >= 2 && cap.allows_pause(now_)) return End::kPaused;
      if (std::optional<std::string> reason = cap.reason_to_stay(now_)) {
        reason_ = *reason;
        return End::kStayed;
      }
      throttle_ = cap.throttle();
      bytes = std::min(kMemory, writes(throttle_.value_or(Throttle{UINT64_MAX})).bytes_in(length));
    }
  }

  static auto obeying_the_rate(Rate wanted) {
    return [=](const Throttle& throttle) {
      return std::min(wanted, {static_cast<double>(throttle.dirty_bytes_per_s)});
    };
  }
  static auto obeying_the_share(Rate wanted) {
    return [=](const Throttle& throttle) {
      return wanted * (static_cast<double>(throttle.cpu_percent) / 100);
    };
  }

  Cap terms_{.max_postcopy = 100ms};
  Duration comparing_{};
  Instant now_;
  Duration forecast_{};
  std::optional<Throttle> throttle_;
  std::string reason_;
};

TEST_F(PostcopyCapTest, HoldsWritersToAQuarterOfTheLinkAndNoLess) {
  ASSERT_EQ(play(Throttling::kWriters, obeying_the_rate(kLink * 8)), End::kPaused);
  EXPECT_LE(forecast_, 100ms);
  EXPECT_NEAR(throttle_->dirty_bytes_per_s, 0.25e9, 1e6);
}

TEST_F(PostcopyCapTest, SearchesForTheShareOfTimeThatIsEnough) {
  ASSERT_EQ(play(Throttling::kAllVcpus, obeying_the_share(kLink * 2.5)), End::kPaused);
  EXPECT_EQ(throttle_->cpu_percent, 25);
}

TEST_F(PostcopyCapTest, TakesNoTimeFromVcpusWhilePassesShrink) {
  ASSERT_EQ(play(Throttling::kAllVcpus, obeying_the_share(kLink * 0.6)), End::kPaused);
  EXPECT_FALSE(throttle_);
}

TEST_F(PostcopyCapTest, MeetsACapOfZeroWithWhatFitsThePause) {
  terms_.max_postcopy = 0s;
  ASSERT_EQ(play(Throttling::kWriters, obeying_the_rate(kLink * 8)), End::kPaused);
  EXPECT_EQ(forecast_, 0s);
}

TEST_F(PostcopyCapTest, GoesOnWithoutAThrottleWhilePassesShrinkAtAll) {
  terms_.may_throttle = 0;
  EXPECT_EQ(play(Throttling::kWriters, obeying_the_rate(kLink * 0.85)), End::kPaused);
  EXPECT_FALSE(throttle_);
}

TEST_F(PostcopyCapTest, GivesUpOnAGuestThatNoThrottleSlows) {
  ASSERT_EQ(play(Throttling::kWriters, [](const Throttle&) { return kLink; }), End::kStayed);
  EXPECT_THAT(reason_, HasSubstr("at the deadline"));
  EXPECT_LT(now_, Instant(140s));
}

TEST_F(PostcopyCapTest, DoesNotThrottleWhereThatCannotHelp) {
  comparing_ = 400ms;
  ASSERT_EQ(play(Throttling::kWriters, obeying_the_rate(kLink * 8)), End::kStayed);
  EXPECT_THAT(reason_, HasSubstr("compared after the pause"));
  EXPECT_FALSE(throttle_);
}

TEST_F(PostcopyCapTest, KeepsTryingUntilAnOperatorsDeadline) {
  terms_ = {.max_postcopy = 100ms, .deadline = 1h, .has_own_deadline = 1, .may_throttle = 0};
  ASSERT_EQ(play(Throttling::kWriters, obeying_the_rate(kLink * 8)), End::kStayed);
  EXPECT_GE(now_, Instant(1h));
}

TEST(PostcopyCap, AThrottleThatTheVmmRefusesIsNotCountedAndIsReported) {
  PostcopyCap cap({.max_postcopy = 100ms}, Instant(), 30ms);
  cap.handle_throttling(Throttling::kWriters);
  for (Duration time : {1s, 2s}) cap.handle_pass({kGiB, 1s}, Instant(time));
  ASSERT_FALSE(cap.allows_pause(Instant(2s)));
  cap.handle_throttled(cap.throttle().value(), fail("not today"), Instant(2s));
  EXPECT_FALSE(cap.is_throttled(Instant(2s)));
  std::optional<std::string> reason;
  for (Duration time = 3s; !reason && time < 1h; time += 1s) {
    cap.handle_pass({kGiB, 1s}, Instant(time));
    ASSERT_FALSE(cap.allows_pause(Instant(time)));
    reason = cap.reason_to_stay(Instant(time));
  }
  EXPECT_THAT(reason.value(), HasSubstr("not today"));
}

TEST(PostcopyCap, DoesNotPauseOnAnOldForecast) {
  PostcopyCap cap({.max_postcopy = 100ms}, Instant(), 30ms);
  cap.handle_pass({kMiB, 50ms}, Instant(1s));
  EXPECT_TRUE(cap.allows_pause(Instant(1s)));
  EXPECT_FALSE(cap.allows_pause(Instant(2s)));
}

}  // namespace
}  // namespace pageferry

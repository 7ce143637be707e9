#include "agent/dry_run/capped_course.h"

#include <gmock/gmock.h>

#include "base/limits.h"

namespace pageferry {
namespace {

using testing::HasSubstr;

// The link takes 100 s for all of the VM, which has a dirty log.
class DryRunWithACap : public testing::Test {
 protected:
  // The guest rewrites this share of its memory in 100 s, at an even pace.
  void write(double share) {
    for (double part : {0.01, 0.1, 1.0}) {
      const ChangeCurve::Point point{from_seconds(100 * part), share * part};
      sample_[0].blocks.add(point);
      sample_[0].stretches.add(point);
    }
  }
  Forecast uncapped() const { return forecast(sample_, given_); }
  Result<CappedCourse> capped(Cap cap) const {
    cap.has_own_deadline = cap.deadline != Cap::kNone;
    return apply_cap(cap, Throttling::kAllVcpus, sample_, given_, uncapped());
  }
  std::string obstacle(const Cap& cap) const {
    const Result<CappedCourse> course = capped(cap);
    return course ? "" : course.error().message;
  }

  RegionShape shape_{100 * kGiB, kBlockBytes};
  Sample sample_ = Sample(1);
  Circumstances given_{.shapes = {&shape_, 1},
                       .tracking = Tracking::kLog,
                       .max_blackout = 10ms,
                       .link = {kGiB},
                       .comparing = {10.0 * kGiB}};
};

TEST_F(DryRunWithACap, TheDeadlineCountsUntilAPassIsAsShortAsTheCap) {
  write(0.3);
  const Forecast course = uncapped();
  const auto fits = std::ranges::find_if(
      course.played, [](const Forecast::Pass& pass) { return pass.backlog.time <= 5s; });
  ASSERT_LT(fits->end + 1ms, course.precopy);
  EXPECT_THAT(obstacle({5s, course.played.front().end - 1ms}), HasSubstr("the first pass"));
  EXPECT_THAT(obstacle({5s, fits->end - 1ms}), HasSubstr("the deadline comes too soon"));
  EXPECT_EQ(obstacle({5s, fits->end + 1ms}), "");
}

TEST_F(DryRunWithACap, TheLastPassHasToFitTheCapAndNotOnlyThePostcopyAfterIt) {
  write(0.5);
  given_.fixed_passes = 2;
  const Forecast course = uncapped();
  ASSERT_LT(course.postcopy, course.played.back().backlog.time);
  EXPECT_GT(capped({course.postcopy})->throttled, 0s);
  EXPECT_EQ(capped({course.played.back().backlog.time})->throttled, 0s);
}

TEST_F(DryRunWithACap, FurtherPassesMeetTheCapOfAGuestThatIsNotToBeSlowed) {
  write(0.5);
  given_.fixed_passes = 1;
  const CappedCourse held = capped({.max_postcopy = 5s, .may_throttle = 0}).value();
  EXPECT_GT(held.course.passes, 1);
  EXPECT_LE(held.course.postcopy, 5s);
  EXPECT_EQ(held.throttled, 0s);
}

TEST_F(DryRunWithACap, AGuestThatOutwritesTheLinkStaysUnlessItIsSlowed) {
  for (Duration age : {1ms, 2ms}) sample_[0].blocks.add({age, 0.5});
  EXPECT_THAT(obstacle({.max_postcopy = 5s, .may_throttle = 0}), HasSubstr("not to be slowed"));
  EXPECT_EQ(capped({5s})->course.postcopy, 5s);
}

}  // namespace
}  // namespace pageferry

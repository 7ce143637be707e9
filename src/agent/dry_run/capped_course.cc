#include "agent/dry_run/capped_course.h"

#include "base/layout.h"
#include "core/precopy/postcopy_cap.h"

namespace pageferry {
namespace {

// Passes that have not met the cap by then shrink too slowly to be foretold.
constexpr int64_t kMostExtraPasses = 100;

enum class Verdict : uint8_t { kPauses, kIsHeld, kMissesDeadline };

struct Judged {
  Verdict verdict;
  uint32_t passes;  // That have ended by then.
};

Duration time_to_compare(const Circumstances& given) {
  return given.tracking == Tracking::kComparing
             ? given.comparing.time_for(Layout(given.shapes).bytes())
             : 0s;
}

// The pause is due from `due` on. No throttle shortens these passes.
Judged judge(const Cap& cap, const Circumstances& given, const Forecast& course, Duration due) {
  PostcopyCap judge(cap, Instant(), given.max_blackout);
  judge.handle_comparing(time_to_compare(given));
  uint32_t passes = 0;
  for (const Forecast::Pass& pass : course.played) {
    const Instant end(pass.end);
    if (judge.reason_to_stay(end)) {
      const bool is_late = cap.deadline != Cap::kNone && end >= judge.deadline();
      return {is_late ? Verdict::kMissesDeadline : Verdict::kIsHeld, passes};
    }
    judge.handle_pass(pass.backlog, end);
    ++passes;
    if (pass.end >= due && judge.allows_pause(end)) return {Verdict::kPauses, passes};
  }
  return {Verdict::kIsHeld, passes};
}

std::string_view why_no_throttle(const Cap& cap, Throttling throttling,
                                 const Circumstances& given) {
  if (time_to_compare(given) > cap.max_postcopy)
    return "all memory has to be compared after the pause";
  if (cap.may_throttle == 0) return "the guest is not to be slowed";
  return throttling == Throttling::kNone ? "the VMM cannot slow the guest" : "";
}

// What would be left over the cap is worked off before the pause instead.
CappedCourse under_throttle(const Cap& cap, const Circumstances& given, Forecast course,
                            Duration left) {
  const Duration throttled = PostcopyCap::time_to_gain(left - cap.max_postcopy);
  const uint64_t bytes = std::min(course.postcopy_bytes, given.link.bytes_in(cap.max_postcopy));
  course.transferred_bytes += course.postcopy_bytes - bytes;
  course.postcopy_bytes = bytes;
  course.precopy += throttled;
  course.postcopy = std::min(course.postcopy, cap.max_postcopy);
  return {std::move(course), throttled};
}

}  // namespace

Result<CappedCourse> apply_cap(const Cap& cap, Throttling throttling, const Sample& sample,
                               const Circumstances& given, const Forecast& course) {
  if (!cap.is_set()) return CappedCourse{course};
  Circumstances longer = given;
  // No cap counts as met before a pass has ended.
  if (course.played.empty()) {
    longer.fixed_passes = 1;
    return apply_cap(cap, throttling, sample, longer, forecast(sample, longer));
  }
  const Judged judged = judge(cap, given, course, course.precopy);
  if (judged.verdict == Verdict::kPauses) return CappedCourse{course};
  if (judged.verdict == Verdict::kMissesDeadline && judged.passes == 0) {
    return fail("the first pass would end after {}, past the deadline of {}",
                format_duration(course.played.front().end), format_duration(cap.deadline));
  }

  const Duration left =
      std::max(course.played[judged.passes - 1].backlog.time, time_to_compare(given));
  auto stay = [&](std::string_view why) {
    return fail("postcopy would take {}, over the cap of {}, and {}", format_duration(left),
                format_duration(cap.max_postcopy), why);
  };
  constexpr std::string_view kTooSoon = "the deadline comes too soon";
  if (judged.verdict == Verdict::kMissesDeadline) return stay(kTooSoon);
  const std::string_view unthrottled = why_no_throttle(cap, throttling, given);
  if (unthrottled.empty()) {
    CappedCourse capped = under_throttle(cap, given, course, left);
    if (capped.course.precopy > cap.deadline) return stay(kTooSoon);
    return capped;
  }

  // The cap holds the pause up, and further passes may yet meet it.
  longer.fixed_passes = course.passes + kMostExtraPasses;
  const Judged later = judge(cap, given, forecast(sample, longer), course.precopy);
  if (later.verdict != Verdict::kPauses) return stay(unthrottled);
  longer.fixed_passes = later.passes;
  return CappedCourse{forecast(sample, longer)};
}

}  // namespace pageferry

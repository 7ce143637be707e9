#include "agent/observing/time_left.h"

namespace pageferry {
namespace {

constexpr double kLeastProgress = 0.05;
constexpr double kLongestGuessS = 1e7;
// Passes go on only while they shrink, so all that are left take a few times as long as the last.
constexpr int kMostForecasts = 3;

// So long, if `done` has taken `spent`.
Duration extrapolate(Duration spent, double done, double left) {
  return from_seconds(std::min(to_seconds(spent) * left / done, kLongestGuessS));
}

// Progress allows for the passes to come, and moves on smoothly from one to the next.
std::optional<Duration> in_precopy(const Summary& summary, Duration spent) {
  double progress = summary.progress.millionths / 1e6;
  if (progress < kLeastProgress) return {};
  const Record& record = summary.record;
  Duration left = extrapolate(spent, progress, 1 - progress);
  // The first pass takes all memory, and so says nothing of postcopy.
  bool has_forecast = record.passes > 1 && is_plausible(Instant(record.postcopy_forecast));
  if (!has_forecast) return left;
  return std::clamp(left, record.postcopy_forecast, kMostForecasts * record.postcopy_forecast);
}

}  // namespace

std::optional<Duration> TimeLeft::guess(const Summary& summary, Instant now) {
  if (!summary.turn_awaited.empty() && summary.transferred_bytes == 0) in_line_until_ = now;
  if (has_ended(summary.record.stage) || summary.is_held_back || !summary.waiting_for.empty() ||
      !summary.turn_awaited.empty())
    return {};
  std::optional<Duration> left = summary.record.paused == kNever
                                     ? in_precopy(summary, time_at_work(summary, now))
                                     : in_postcopy(summary, now);
  if (!left) return shown_;
  const Duration clock = now.time_since_epoch(), last = guess_less_clock_;
  // A VMM can write anything there.
  shown_ = last != 0s && last >= -clock ? std::min(*left - clock, last) + clock : *left;
  guess_less_clock_ = *shown_ - clock;
  return shown_;
}

// No agent counts the time in line for which it was down.
Duration TimeLeft::time_at_work(const Summary& summary, Instant now) const {
  Instant began = std::max(summary.record.started + summary.turn_wait, in_line_until_);
  return std::max<Duration>(now - began, 0s);
}

// Memory is settled faster than it is sent, so its own pace counts as soon as that is known.
std::optional<Duration> TimeLeft::in_postcopy(const Summary& summary, Instant now) {
  uint64_t remaining = summary.progress.remaining_bytes;
  if (summary.record.handed_over == kNever) return {};
  if (!since_) since_ = {now, remaining};
  bool has_pace = remaining < since_->remaining_bytes;
  uint64_t done = has_pace ? since_->remaining_bytes - remaining : summary.transferred_bytes;
  if (done == 0) return {};
  return extrapolate(has_pace ? now - since_->time : time_at_work(summary, now),
                     static_cast<double>(done), static_cast<double>(remaining));
}

}  // namespace pageferry

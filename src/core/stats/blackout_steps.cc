#include "core/stats/blackout_steps.h"

#include <algorithm>

namespace pageferry {

using enum BlackoutStep;

void BlackoutSteps::begin(BlackoutStep step, Instant now) {
  if (span(step).from == kNever) span(step).from = now;
}

void BlackoutSteps::end(BlackoutStep step, Instant now) {
  if (span(step).from != kNever && span(step).until == kNever) span(step).until = now;
}

void BlackoutSteps::handle_paused(const CommandTimes& times, Instant now) {
  if (!handle_answer(kPauseCommand, kPauseQueued, kVmmPause, times, now)) return;
  auto [began, stopped, between, ended] = times.callbacks;
  if (began < stopped) span(kVmmPrepare) = {began, stopped};
  span(kVmmSave) = {between, ended};
}

void BlackoutSteps::handle_loaded(const CommandTimes& times, Instant now) {
  handle_answer(kLoadCommand, kLoadQueued, kVmmLoad, times, now);
}

void BlackoutSteps::handle_resumed(const CommandTimes& times, Instant now) {
  handle_answer(kResumeCommand, kResumeQueued, kVmmResume, times, now);
}

bool BlackoutSteps::handle_answer(BlackoutStep command, BlackoutStep queued, BlackoutStep callback,
                                  const CommandTimes& times, Instant now) {
  end(command, now);
  auto [began, stopped, between, ended] = times.callbacks;
  if (!std::ranges::is_sorted(std::array{times.asked, began, stopped, between, ended, now}))
    return false;
  span(queued) = {times.asked, began};
  span(callback) = {stopped, between};
  return true;
}

void BlackoutSteps::handle_hold(std::optional<BlackoutStep> step, Instant now) {
  if (hold_) span(*hold_).until = now;
  hold_ = step;
  if (hold_) span(*hold_) = {std::min(span(kLastScan).from, now), kNever};
}

}  // namespace pageferry

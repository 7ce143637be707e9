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
  auto [began, stopped, between, ended, named] = times.callbacks;
  if (began < stopped) span(kVmmPrepare) = {began, stopped};
  const bool saves_early = stopped < named.saving.from && named.saving.from < between;
  span(kVmmPause).until = saves_early ? named.saving.from : between;
  span(kVmmSave) = {span(kVmmPause).until, ended};
  handle_named(kSourceManager, named.manager, times.callbacks);
  handle_named(kSourceDiskCheck, named.checking_disks, times.callbacks);
  handle_named(kFenceMark, named.marking_disks, times.callbacks);
}

void BlackoutSteps::handle_loaded(const CommandTimes& times, Instant now) {
  if (handle_answer(kLoadCommand, kLoadQueued, kVmmLoad, times, now))
    handle_named(kDestinationDiskCheck, times.callbacks.steps.checking_disks, times.callbacks);
}

void BlackoutSteps::handle_resumed(const CommandTimes& times, Instant now) {
  handle_answer(kResumeCommand, kResumeQueued, kVmmResume, times, now);
}

bool BlackoutSteps::handle_answer(BlackoutStep command, BlackoutStep queued, BlackoutStep callback,
                                  const CommandTimes& times, Instant now) {
  end(command, now);
  auto [began, stopped, between, ended, named] = times.callbacks;
  if (!std::ranges::is_sorted(std::array{times.asked, began, stopped, between, ended, now}))
    return false;
  span(queued) = {times.asked, began};
  span(callback) = {stopped, between};
  return true;
}

void BlackoutSteps::handle_named(BlackoutStep step, StepTimes::Span named,
                                 const CallbackTimes& callbacks) {
  if (callbacks.stopped <= named.from && named.from < named.until && named.until <= callbacks.ended)
    span(step) = {named.from, named.until};
}

void BlackoutSteps::handle_hold(std::optional<BlackoutStep> step, Instant now) {
  if (hold_) span(*hold_).until = now;
  hold_ = step;
  if (hold_) span(*hold_) = {std::min(span(kLastScan).from, now), kNever};
}

}  // namespace pageferry

#pragma once

#include <array>
#include <optional>
#include <utility>

#include "base/callback_times.h"

namespace pageferry {

// Step.Kind in steps.proto explains each, and has the same numbers.
enum class BlackoutStep : uint8_t {
  kPauseCommand = 1,
  kPauseQueued,
  kVmmPause,
  kVmmSave,
  kVmmCollect,
  kLastScan,
  kTellingClean = 8,
  kRestOfMemory,
  kManager,
  kHandover,
  kLoadCommand,
  kLoadQueued,
  kVmmLoad,
  kResumeCommand,
  kResumeQueued,
  kVmmResume,
  kVmmPrepare = 19,
  kSendingAndLoading,
  kEarlierAttempts = 22,
  kSourceManager,
  kSourceDiskCheck,
  kFenceMark,
  kDestinationDiskCheck,
  kTakingDisks,
};

// When the driver gave a command to the VMM, and what the VMM has said of its latest callbacks.
struct CommandTimes {
  Instant asked = kNever;
  CallbackTimes callbacks;
};

// When one side's steps of the blackout began and ended. No decision rests on it.
class BlackoutSteps {
 public:
  static constexpr size_t kLimit = std::to_underlying(BlackoutStep::kTakingDisks) + 1;

  struct Span {
    Instant from = kNever;
    Instant until = kNever;
  };

  // Only the first call of each counts, and a step that has not begun does not end. A call with
  // kNever does nothing.
  void begin(BlackoutStep step, Instant now);
  void end(BlackoutStep step, Instant now);

  // The VMM has carried out a command. Its times are left out unless they lie between the command
  // and now: they may be of an earlier command, or from another time namespace, or lies.
  void handle_paused(const CommandTimes& times, Instant now);
  void handle_loaded(const CommandTimes& times, Instant now);
  void handle_resumed(const CommandTimes& times, Instant now);

  // What the handover of a loaded VM now waits for, if anything. That has been going on since the
  // last scan began.
  void handle_hold(std::optional<BlackoutStep> step, Instant now);

  const Span& operator[](BlackoutStep step) const { return spans_[std::to_underlying(step)]; }

 private:
  Span& span(BlackoutStep step) { return spans_[std::to_underlying(step)]; }
  bool handle_answer(BlackoutStep command, BlackoutStep queued, BlackoutStep callback,
                     const CommandTimes& times, Instant now);
  void handle_named(BlackoutStep step, StepTimes::Span named, const CallbackTimes& callbacks);

  std::array<Span, kLimit> spans_;
  std::optional<BlackoutStep> hold_;
};

}  // namespace pageferry

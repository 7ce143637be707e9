#pragma once

#include <array>
#include <condition_variable>
#include <mutex>

#include "guest/console.h"

namespace pageferry::guest {

// The places in the callbacks where a test can step in: before the work of each, and after it.
enum class Point {
  kPause,
  kPaused,
  kSave,
  kSaved,
  kLoad,
  kLoaded,
  kResume,
  kResumed,
  kStartLog,
  kLogStarted,
  kCollect,
  kCollected
};
inline constexpr std::array kPointNames = {"pause",     "paused",      "save",    "saved",
                                           "load",      "loaded",      "resume",  "resumed",
                                           "start_log", "log_started", "collect", "collected"};

// Makes callbacks fail, dawdle or wait, as "Faults" in README.md describes. Any thread may call it.
class Tripwires {
 public:
  explicit Tripwires(Console& console) : console_(console) {}

  Result<> set(std::string_view point, std::string_view action);

  // Does what was set for `point`. An error means that the callback is to fail.
  Result<> pass(Point point);

  // Ends the present hold.
  Result<> release(bool succeed);

  // Makes every hold and sleep fail at once, now and later, so that the guest can exit.
  void cut();

 private:
  struct Action {
    bool fails = false;
    bool holds = false;
    Duration sleep{};
  };

  Console& console_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::array<Action, kPointNames.size()> actions_;
  bool holding_ = false;
  bool hold_succeeds_ = false;
  bool cut_ = false;
};

}  // namespace pageferry::guest

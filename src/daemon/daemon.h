#pragma once

#include <sys/types.h>

#include <functional>

#include "base/result.h"

// The main thread of the agent and of the planner. Under systemd it also speaks to that.
namespace pageferry {

inline constexpr int kExitFailed = 1;
inline constexpr int kExitInvalid = 2;  // Bad usage, or a value that is bad or cannot be looked up.

inline int exit_code_of(const Result<>& result) {
  if (result) return 0;
  return result.error().kind == Error::Kind::kInvalid ? kExitInvalid : kExitFailed;
}

// Threads inherit the signal mask, so call this before the first is started, as by a log line.
void become_daemon();

struct Duties {
  // Takes up new certificates. After an error the old ones must still be in use.
  std::function<Result<>()> reload;
  // Fails, or never returns, if the daemon is stuck. It is called only for a watchdog.
  std::function<Result<>()> check_pulse;
};

// Says that the daemon is ready, reloads on each SIGHUP, and returns on SIGTERM or SIGINT.
void serve_until_stopped(const Duties& duties);

// Sends that daemon SIGHUP, and succeeds only if it answers that it has taken its files up. The
// caller must have one thread, and be of the daemon's user, since the answer is a signal.
Result<> ask_to_reload(pid_t daemon);

}  // namespace pageferry

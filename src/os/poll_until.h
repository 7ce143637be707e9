#pragma once

#include <thread>

#include "base/result.h"
#include "base/units.h"
#include "os/wait.h"

namespace pageferry {

// Calls `attempt` until its result is true, with a sleep of `interval` between calls. Once the
// deadline has passed it makes no further call, but it always makes one. Returns the last result,
// which may be a bool, a Result or an optional.
auto poll_until(Instant deadline, Duration interval, auto attempt) {
  for (;; std::this_thread::sleep_for(interval)) {
    auto result = attempt();
    if (result || now() >= deadline) return result;
  }
}

// The same for an attempt that returns a Result, which also ends at any error but kPending.
auto retry_while_pending(Instant deadline, Duration interval, auto attempt) {
  decltype(attempt()) result;
  poll_until(deadline, interval, [&] {
    result = attempt();
    return result || result.error().kind != Error::Kind::kPending;
  });
  return result;
}

}  // namespace pageferry

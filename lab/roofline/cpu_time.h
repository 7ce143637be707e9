#pragma once

#include <ctime>

#include "base/units.h"

namespace pageferry::roofline {

// A limit is the best of so many tries, since whatever else runs can only slow one down.
inline constexpr int kTries = 5;

// The calling thread's CPU time during `work`, in seconds.
double cpu_seconds_of(const auto& work) {
  timespec before{}, after{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &before);
  work();
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &after);
  return to_seconds(std::chrono::seconds(after.tv_sec - before.tv_sec) +
                    Duration(after.tv_nsec - before.tv_nsec));
}

}  // namespace pageferry::roofline

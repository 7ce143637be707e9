#pragma once

#include <sys/resource.h>

#include <map>
#include <string>

#include "base/units.h"

namespace pageferry::sim {

// Finds the longest calls of the core, in real time. Nothing in a run depends on it.
class Stopwatch {
 public:
  void start() {
    if (++calls_ % 256 == 0) was_preempted();
    started_ = std::chrono::steady_clock::now();
  }
  void stop(std::string_view thread) {
    Duration took = std::chrono::steady_clock::now() - started_;
    if (took < 50us || was_preempted()) return;
    Duration& longest = longest_[std::string(thread.substr(0, thread.find('-')))];
    longest = std::max(longest, took);
  }

  uint64_t calls() const { return calls_; }
  // By the kind of thread.
  const std::map<std::string, Duration>& longest() const { return longest_; }

 private:
  // Since it was last asked.
  bool was_preempted() {
    rusage usage{};
    ::getrusage(RUSAGE_THREAD, &usage);
    return std::exchange(preemptions_, usage.ru_nivcsw) != usage.ru_nivcsw;
  }

  Instant started_;
  uint64_t calls_ = 0;
  long preemptions_ = 0;
  std::map<std::string, Duration> longest_;
};

}  // namespace pageferry::sim

#pragma once

#include <atomic>
#include <nlohmann/json.hpp>
#include <vector>

#include "base/units.h"

namespace pageferry::guest {

// Counts what each vCPU gets done, so that a test can tell whether a throttle has held it back. It
// shares nothing with Throttle. A busy machine can only make its figures smaller.
class ThrottleMeter {
 public:
  explicit ThrottleMeter(size_t vcpus) : counts_(vcpus), at_start_(vcpus) {}

  // Each vCPU's own thread calls this for a touch that it began at `time`.
  void note_touch(size_t vcpu, uint64_t dirtied_bytes, Instant time);

  // One thread at a time calls these. read() gives the `seconds` since start(), the most
  // `dirtied_bytes` of any vCPU in them, and the most `busy_ms`: milliseconds in which it began a
  // touch.
  void start();
  nlohmann::json read() const;

 private:
  struct alignas(64) Counts {
    std::atomic<uint64_t> dirtied_bytes = 0;
    std::atomic<uint64_t> busy_ms = 0;
    int64_t last_ms = 0;
  };
  struct Reading {
    uint64_t dirtied_bytes = 0;
    uint64_t busy_ms = 0;
  };

  std::vector<Counts> counts_;
  std::vector<Reading> at_start_;
  Instant started_;
};

}  // namespace pageferry::guest

#pragma once

#include "guest/random.h"
#include "guest/workload.h"

namespace pageferry::guest {

// When one vCPU's operations fall due. Poisson arrivals and bursts depend only on the seed and the
// start, so a report can count those that a frozen vCPU has not even begun.
class Arrivals {
 public:
  Arrivals() = default;
  Arrivals(const Group& group, uint64_t seed, Instant start);

  // It is kNever for an Arrivals that has not been started.
  Instant due() const { return due_; }

  // Moves on to the next operation, now that the present one has `finished`.
  void advance(const Group& group, Instant finished);

 private:
  Random random_;
  Instant due_ = kNever;
};

}  // namespace pageferry::guest

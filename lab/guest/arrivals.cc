#include "guest/arrivals.h"

#include <cmath>

namespace pageferry::guest {

Arrivals::Arrivals(const Group& group, uint64_t seed, Instant start) : random_(seed), due_(start) {
  if (group.burst_every == 0s) advance(group, start);
}

void Arrivals::advance(const Group& group, Instant finished) {
  if (group.burst_every > 0s) {
    due_ += ((finished - due_) / group.burst_every + 1) * group.burst_every;
  } else if (group.ops_per_s > 0) {
    due_ += from_seconds(-std::log1p(-random_.fraction()) / group.ops_per_s);
  } else {
    due_ = finished;
  }
}

}  // namespace pageferry::guest

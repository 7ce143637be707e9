#pragma once

#include <deque>

#include "sim/dice.h"
#include "sim/pace.h"

namespace pageferry::sim {

// Flows of others that send flat out through the link. Each has a congestion window, which grows
// and shrinks as cubic's does on a short path.
class Tenants {
 public:
  Tenants(Timeline& timeline, Dice& dice, Pace& pace, const Plan& plan);

 private:
  struct Flow {
    double window;
    uint64_t in_flight = 0;
    Instant last_cut;
  };

  void send(Flow& flow);

  Timeline& timeline_;
  Pace& pace_;
  const Plan& plan_;
  std::deque<Flow> flows_;
};

}  // namespace pageferry::sim

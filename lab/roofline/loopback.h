#pragma once

#include "base/result.h"

namespace pageferry::roofline {

// What TCP over loopback costs at its cheapest, which is with cubic and in large sends. Costs are
// seconds of CPU time for each byte. The sender pays for the receiver's softirq too.
struct LoopbackLimits {
  double send = 0;
  double receive = 0;
};

// Each end takes one of the last two cores of the calling thread.
Result<LoopbackLimits> measure_loopback();

}  // namespace pageferry::roofline

#pragma once

#include "base/result.h"

namespace pageferry::roofline {

// What one core can do. Costs are seconds of CPU time for each byte. Cold memory is in no cache.
struct ProcessorLimits {
  double hertz = 0;
  bool uses_vaes = false;  // The cipher does.
  double copy_from_cold = 0;
  double copy_to_cold = 0;
  double seal = 0;  // AES-128-GCM, in TLS's records of 16 KiB that are in the cache.
  double open = 0;
};

Result<ProcessorLimits> measure_processor();

}  // namespace pageferry::roofline

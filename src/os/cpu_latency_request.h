#pragma once

#include "base/result.h"
#include "base/units.h"
#include "os/fd.h"

namespace pageferry {

// While any CpuLatencyRequest lives, the idle cores of this machine sleep only lightly. One that is
// deeply asleep takes hundreds of microseconds to run a thread.
//
// It costs power, and takes no time from any thread. It ends with the process, however that ends.
class CpuLatencyRequest {
 public:
  static constexpr char kDevice[] = "/dev/cpu_dma_latency";

  // With a latency of zero, idle cores spin. Under a hypervisor nothing else has any effect.
  static Result<CpuLatencyRequest> begin(Duration wake_latency);

 private:
  explicit CpuLatencyRequest(Fd request) : request_(std::move(request)) {}

  Fd request_;
};

}  // namespace pageferry

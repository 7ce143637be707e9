#include "os/cpu_latency_request.h"

#include <fcntl.h>
#include <unistd.h>

namespace pageferry {

Result<CpuLatencyRequest> CpuLatencyRequest::begin(Duration wake_latency) {
  auto microseconds = static_cast<int32_t>(wake_latency / 1us);
  Fd request(::open(kDevice, O_WRONLY | O_CLOEXEC));
  if (!request || ::write(request.get(), &microseconds, sizeof microseconds) < 0) {
    return fail_errno(kDevice);
  }
  return CpuLatencyRequest(std::move(request));
}

}  // namespace pageferry

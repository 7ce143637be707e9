#include "os/vigil.h"

#include <fcntl.h>
#include <unistd.h>

namespace pageferry {

Result<Vigil> Vigil::begin(Duration wake_latency) {
  auto microseconds = static_cast<int32_t>(wake_latency / 1us);
  Fd request(::open(kDevice, O_WRONLY | O_CLOEXEC));
  if (!request || ::write(request.get(), &microseconds, sizeof microseconds) < 0) {
    return fail_errno(kDevice);
  }
  return Vigil(std::move(request));
}

}  // namespace pageferry

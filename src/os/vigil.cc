#include "os/vigil.h"

#include <cpuid.h>
#include <fcntl.h>
#include <unistd.h>

namespace pageferry {
namespace {

bool is_under_hypervisor() {
  unsigned unused = 0, features = 0;
  return __get_cpuid(1, &unused, &unused, &features, &unused) != 0 && (features >> 31) != 0;
}

}  // namespace

Result<Vigil> Vigil::begin() {
  // A real core may still halt. Under a hypervisor the kernel takes halting to be as quick as it is
  // there, so nothing but a limit of zero keeps it from that.
  int32_t most_microseconds = is_under_hypervisor() ? 0 : 10;
  Fd request(::open(kDevice, O_WRONLY | O_CLOEXEC));
  if (!request || ::write(request.get(), &most_microseconds, sizeof most_microseconds) < 0) {
    return fail_errno(kDevice);
  }
  return Vigil(std::move(request));
}

}  // namespace pageferry

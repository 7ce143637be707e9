#include "vmm/library/throttle.h"

#include <utility>

namespace pageferry::vmm {

Throttling GuestThrottle::kind() const {
  if (functions_.limit_dirty_rate != nullptr) return Throttling::kWriters;
  return functions_.limit_cpu != nullptr ? Throttling::kAllVcpus : Throttling::kNone;
}

Result<> GuestThrottle::set(const Throttle& throttle) {
  if (kind() == Throttling::kNone) return fail(Error::Kind::kRefused, "the VMM has no throttle");
  if (throttle.dirty_bytes_per_s == 0 || throttle.cpu_percent == 0 || throttle.cpu_percent > 100)
    return fail(Error::Kind::kInvalid, "the throttle is out of range");
  on_ = true;  // Even a call that fails may have slowed something.
  int status = kind() == Throttling::kWriters
                   ? functions_.limit_dirty_rate(context_, throttle.dirty_bytes_per_s)
                   : functions_.limit_cpu(context_, static_cast<unsigned>(throttle.cpu_percent));
  if (status != 0) return fail("the VMM could not slow the guest; see the VMM's log");
  return {};
}

void GuestThrottle::lift() {
  if (!paused_ && std::exchange(on_, false)) functions_.lift(context_);
}

void GuestThrottle::handle_resume() {
  paused_ = false;
  lift();
}

}  // namespace pageferry::vmm

#include "vmm/library/throttle.h"

namespace pageferry::vmm {

Throttling GuestThrottle::kind() const {
  using enum Throttling;
  if (functions_.limit_dirty_rate != nullptr) return kWriters;
  return functions_.limit_cpu != nullptr ? kAllVcpus : kNone;
}

Result<> GuestThrottle::set(const Throttle& throttle) {
  bool by_rate = throttle.dirty_bytes_per_s != 0;
  if (by_rate ? functions_.limit_dirty_rate == nullptr : functions_.limit_cpu == nullptr)
    return fail(Error::Kind::kRefused, "the VMM has no such throttle");
  if (!by_rate && (throttle.cpu_percent == 0 || throttle.cpu_percent >= 100))
    return fail(Error::Kind::kInvalid, "the throttle is out of range");
  on_ = true;
  int status = by_rate
                   ? functions_.limit_dirty_rate(context_, throttle.dirty_bytes_per_s)
                   : functions_.limit_cpu(context_, static_cast<unsigned>(throttle.cpu_percent));
  if (status == 0) return {};
  lift();
  return fail("the VMM could not slow the guest; see the VMM's log");
}

void GuestThrottle::lift() {
  if (!paused_ && on_.exchange(false)) functions_.lift(context_);
}

void GuestThrottle::handle_resume() {
  paused_ = false;
  lift();
}

}  // namespace pageferry::vmm

#pragma once

#include "base/result.h"
#include "base/throttle.h"
#include "pageferry.h"

namespace pageferry::vmm {

// Sets and lifts the VMM's throttle. It belongs to the callback thread.
class GuestThrottle {
 public:
  GuestThrottle(pageferry_throttle functions, void* context)
      : functions_(functions), context_(context) {}
  GuestThrottle(const GuestThrottle&) = delete;
  ~GuestThrottle() { lift(); }

  // Any thread may ask this.
  Throttling kind() const;

  Result<> set(const Throttle& throttle);
  // A paused VMM may be unable to do this, so then it is done when the VM is resumed.
  void lift();

  void handle_pause() { paused_ = true; }
  void handle_resume();

 private:
  const pageferry_throttle functions_;
  void* const context_;
  bool on_ = false;
  bool paused_ = false;
};

}  // namespace pageferry::vmm

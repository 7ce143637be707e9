#pragma once

#include <atomic>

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
  // The VMM's user may start a VM whose resume has failed. Any thread may call this. It returns
  // whether lift() is due.
  bool handle_start() { return paused_.exchange(false) && on_; }

 private:
  const pageferry_throttle functions_;
  void* const context_;
  std::atomic<bool> on_ = false;
  std::atomic<bool> paused_ = false;
};

}  // namespace pageferry::vmm

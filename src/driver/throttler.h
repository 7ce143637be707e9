#pragma once

#include <atomic>
#include <memory>

#include "core/migration/source.h"
#include "driver/seam/leaving_vm.h"
#include "driver/shared_core.h"

namespace pageferry::driver {

// Has the VMM slow its guest for as long as the core says so, on a thread of its own. The throttle
// is a lease: it is renewed many times a second, and lapses if this agent hangs.
class Throttler {
 public:
  Throttler(Runtime& runtime, SharedCore<Source>& core, std::shared_ptr<LeavingVm> vm);
  ~Throttler();

 private:
  void run();
  void renew(const Throttle& throttle);

  Runtime& runtime_;
  SharedCore<Source>& core_;
  const std::shared_ptr<LeavingVm> vm_;
  std::atomic<bool> stopped_ = false;
  const std::shared_ptr<Event> event_ = runtime_.make_event();
  const std::unique_ptr<Threads> thread_ = runtime_.make_threads();  // Last, so it is joined first.
};

}  // namespace pageferry::driver

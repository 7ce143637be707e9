#pragma once

#include "base/ids.h"
#include "driver/seam/runtime.h"
#include "driver/seam/vmm.h"

namespace pageferry::driver {

// Does the work of the core's Placement. Whole pages need none, since lanes map them themselves,
// and that is what this class stands for. Lender overrides it.
class PlacementDriver {
 public:
  virtual ~PlacementDriver() = default;

  // Starts any threads that it needs, once the VM has a VMM. `done` is told if that has agreed.
  virtual void start(Threads& /*threads*/, const Vmm::Done& done) { done({}); }
  // A lane calls this after each frame.
  virtual void handle_frame() {}
  // How many frames that have already arrived a lane may read before it acknowledges them.
  virtual int frames_per_ack(Channel /*channel*/) const { return 1; }
  // Whether a page that was placed would trap again if its memory were discarded.
  virtual bool keeps_trapping() const { return true; }
};

}  // namespace pageferry::driver

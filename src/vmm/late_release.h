#pragma once

#include <memory>
#include <optional>

#include "base/synchronized.h"
#include "base/units.h"
#include "vmm/fault_queues.h"

namespace pageferry {

// Ends the trapping of an arrived VM's stripes a little later, and the VMM does not wait for that.
//
// Each stripe's release takes the VMM's address space for writing, and a vCPU that was woken needs
// it once more. If hundreds were woken at once and wait for a core, each release makes some of them
// sleep and queue for a core again. See journal/decisions/late-release.md.
//
// Nothing rests on the call's success, or on this process: the VMM closes its stripes when it hears
// that the VM has arrived, and they stop trapping once ours are closed too.
class LateRelease {
 public:
  // Releases `stripes` at `due`, or at their first trap. The VM has all its memory.
  void start(FaultQueues stripes, Instant due);
  // When this returns, they are released.
  void finish() { release(*left_); }
  // The same, but it waits until they are due.
  void await();

 private:
  using Left = Synchronized<std::optional<FaultQueues>>;

  static void release(Left& left);

  Instant due_;
  const std::shared_ptr<Left> left_ = std::make_shared<Left>();  // With the thread that waits.
};

}  // namespace pageferry

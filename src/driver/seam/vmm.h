#pragma once

#include <functional>

#include "base/callback_times.h"
#include "base/result.h"
#include "pageferry.h"

namespace pageferry::driver {

// One migration's hold on a VMM. Any thread may use it, and no call waits for the VMM. The VMM
// carries commands out in order and each may be repeated: see docs/vmm.md. A callback runs on
// another thread, or never if the VMM has gone. The VM's memory stays usable even then.
class Vmm {
 public:
  using Done = std::function<void(Result<>)>;

  virtual ~Vmm() = default;

  // True until there is proof that the VMM has gone, and its last callback has run.
  virtual bool alive() const = 0;
  // Whether it has gone by now, which alive() may be late to show. It takes a system call.
  virtual bool has_exited() const = 0;
  // Whether it has noted a shutdown, even if it has never seen the ledger.
  virtual bool is_shut_down() const { return false; }

  // Hands the VMM the migration's ledger to keep.
  virtual void begin(Done done) = 0;
  virtual void resume(Done done) = 0;
  virtual void end(pageferry_ending ending) = 0;
  // What it has said of its latest pause, load or resume, which is before it answers that command.
  // A VMM without the library may say nothing.
  virtual CallbackTimes callback_times() const = 0;

  // Tells the host that the migration no longer claims the VM, and whether that runs here.
  virtual void release_claim(bool runs_here) = 0;
};

}  // namespace pageferry::driver

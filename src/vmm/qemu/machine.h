#pragma once

#include <span>
#include <vector>

#include "vmm/qemu/gate.h"
#include "vmm/qemu/hints.h"

namespace pageferry::qemu {

// The steps of a move, as QEMU takes them. Device state is the stream of one of QEMU's own
// migrations, to or from a memfd, that leaves out all shared RAM. From pause() or load() until
// resume(), the gate keeps the VM from running.
class Machine {
 public:
  // Refuses a QEMU that cannot be moved safely. QEMU must not have run the guest yet.
  static Result<Machine> open(Fd monitor, Gate& gate, bool incoming);

  const Ram& ram() const { return ram_; }

  // Stops the VM, and lets go of its disks.
  Result<> pause();
  Result<> save(pageferry_state* state);
  // Leaves the VM stopped, and its disks to the source. If QEMU rejects the state, it exits.
  Result<> load(std::span<const char> state);
  // Runs a VM that is new, or that was paused or loaded here. One that its user stopped stays so.
  Result<> resume();
  Result<> quit();

 private:
  Machine(Monitor monitor, Gate& gate, std::vector<Backend> backends, Ram ram)
      : monitor_(std::move(monitor)),
        gate_(gate),
        backends_(std::move(backends)),
        ram_(std::move(ram)) {}

  Result<> prepare_stream();
  Result<std::string> run_state();

  Monitor monitor_;
  Gate& gate_;
  std::vector<Backend> backends_;
  Ram ram_;
  Fd stream_;
  Hints hints_;
  bool ours_to_run_ = true;
  bool has_saved_ = false;  // Or tried to, since it last ran.
};

}  // namespace pageferry::qemu

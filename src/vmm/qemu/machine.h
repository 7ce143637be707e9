#pragma once

#include <span>
#include <vector>

#include "vmm/qemu/dirty_log.h"
#include "vmm/qemu/gate.h"
#include "vmm/qemu/hints.h"
#include "vmm/qemu/run_state.h"
#include "vmm/qemu/settings.h"
#include "vmm/qemu/throttle.h"

namespace pageferry::qemu {

// The steps of a move, as QEMU takes them. Device state is the stream of one of QEMU's own
// migrations, to or from a memfd, that leaves out all shared RAM. From pause() or load() until
// resume(), the gate keeps the VM from running. QEMU calls into it, so it must never be destroyed.
class Machine {
 public:
  // A manager, such as libvirt, runs a VM that has arrived, and ends a QEMU whose VM has left. It
  // holds off discards during a move, and may have the pause wait for its `migrate-continue`.
  Machine(Monitor monitor, Gate& gate, bool managed)
      : monitor_(std::move(monitor)), gate_(gate), managed_(managed) {}

  // Refuses a QEMU that cannot be moved safely.
  Result<> open();
  // So does this, for what has been plugged in since.
  Result<> check_movable();
  // Readies QEMU for load(), unless that has been done.
  Result<> expect_vm();
  // While they are held off, a balloon frees no memory.
  Result<> hold_discards(bool held);
  // While they are held off, QEMU refuses `savevm` and `migrate`, as during its own migration.
  Result<> hold_copies(bool held);
  // For a machine that is of no use. Nothing else may be called afterwards.
  void hang_up() { monitor_.close(); }

  const Ram& ram() const { return ram_; }
  DirtyLog& dirty_log() { return dirty_log_; }
  RunState& run_state() { return run_state_; }
  Throttle& throttle() { return throttle_; }

  // Stops the VM, and lets go of its disks.
  Result<> pause();
  Result<> save(pageferry_state* state);
  // Leaves the VM stopped, and its disks to the source. If QEMU rejects the state, it exits.
  Result<> load(std::span<const char> state);
  // Runs a VM that is new, or that was paused or loaded here. One that its user stopped stays so.
  Result<> resume();
  // Has the resume() that follows this pause() leave the VM paused.
  void keep_paused() { on_resume_ = OnResume::kStayPaused; }
  // Puts back what pause() or expect_vm() changed in QEMU. Call it after resume().
  Result<> restore();
  // Only QEMU's migration settings, which are not needed once the VM has been saved or loaded.
  Result<> restore_settings() { return settings_.restore(); }
  Result<> quit();

 private:
  enum class OnResume : uint64_t { kNothing, kRun, kStayPaused };

  // Our state is this, and then QEMU's stream.
  struct Preamble {
    std::array<char, 8> format = {'P', 'F', 'Q', 'E', 'M', 'U', '0', '2'};
    OnResume on_resume = OnResume::kNothing;
    Hints hints;
  };

  Result<> prepare_stream(Settings::Side side);
  Result<> write_stream();
  Result<std::string> status();

  Exports qemu_;
  Monitor monitor_;
  Gate& gate_;
  const bool managed_;
  bool expects_vm_ = false;
  RunState run_state_{qemu_};
  std::vector<Backend> backends_;
  Ram ram_;
  Blocker blocker_;
  Settings settings_{qemu_, monitor_, ram_, blocker_};
  DirtyLog dirty_log_{qemu_, monitor_, ram_, blocker_};
  Throttle throttle_{qemu_};
  Fd stream_;
  Hints hints_;
  OnResume on_resume_ = OnResume::kRun;
  bool has_saved_ = false;  // Or tried to, since it was last resumed.
};

}  // namespace pageferry::qemu

#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "core/handover/ending.h"
#include "core/handover/ledger.h"
#include "core/transfer/clean_blocks.h"
#include "driver/seam/arriving_vm.h"
#include "driver/seam/connection.h"

namespace pageferry::driver {

// What one side of one migration gets from its host, apart from its VM. It outlives the driver.
class Environment {
 public:
  enum class Severity : uint8_t { kDebug, kInfo, kWarning };

  virtual ~Environment() = default;

  virtual Runtime& runtime() = 0;

  virtual Ledger& ledger() = 0;
  // Has the memory of the ledger's bitmaps now, so that the core does not trap on them later.
  virtual Result<> populate_ledger() = 0;

  // Writes the migration into the host's history on disk. The ledger is the truth, so a disk that
  // fails stops nothing.
  virtual void remember(bool ended) = 0;

  // While faults are expected, idle cores should wake fast.
  virtual void expect_faults(bool expected) = 0;

  // The stage or the offer has changed, or the ending has been dealt with. A manager waits for
  // that.
  virtual void tell_manager() = 0;
  // A resume that leaves the VM paused ends the migration, and with it every other copy. So this
  // waits while a manager may still end the VMM as part of the move, or until `is_moot()`.
  virtual void await_manager(const std::function<bool()>& /*is_moot*/) {}

  // Any thread may log, but not on the fault path.
  virtual void log(Severity severity, std::string_view event, std::string_view error,
                   std::optional<LaneId> lane) = 0;
};

class SourceEnvironment : public virtual Environment {
 public:
  // Each call begins a connection to the destination, and leaves the handshake to the caller. The
  // first may block in the resolver.
  using Dialer = std::move_only_function<Result<std::unique_ptr<Connection>>()>;

  virtual Dialer make_dialer(LaneId lane) = 0;
  // Whether a VMM lives on this host that may be a namesake of which the migration has yet to be
  // told. It is called with the core's lock held.
  virtual bool has_unheard_vmm() { return false; }
  // Whether another VMM has run the VM on this host since its pause. The lock is held too.
  virtual bool has_run_here_since() { return false; }
  // Puts the VM's state where it lasts as long as the ledger does.
  virtual Result<> keep_state(std::span<const std::byte> state) = 0;
  // What an earlier agent has put there, if anything. It fails if that cannot be told now.
  virtual Result<std::optional<std::vector<std::byte>>> kept_state() = 0;
  // From now on the VM may not be booted on this host. The core's lock is held.
  virtual void before_handover() {}
  // The last scan is over, so `trusted` no longer changes. This starts to put it where the next
  // agent's audit finds it, and does not wait.
  virtual void keep_for_audit(const CleanBlocks& /*trusted*/, const Record& /*record*/) {}
  // Checks the blocks that tracking has vouched for against the VM's memory, and notes the result
  // in the ledger. It takes as long as reading them does. Any thread may call `gives_up`.
  virtual void audit(const CleanBlocks& /*trusted*/, const std::function<bool()>& /*gives_up*/) {}
  // For a VM whose VMM has exited. The namesake need not have attached. The core's lock is held.
  virtual Namesake find_namesake(bool /*only_booted*/) { return Namesake::kNone; }
};

class DestinationEnvironment : public virtual Environment {
 public:
  // A VMM that is being started.
  struct Launch {
    Duration timeout;
    std::move_only_function<std::optional<Error>()> failure;
  };

  // Takes the VMM that waits for the VM. kNotFound means that none does yet, and null that
  // one does which has yet to describe its machine.
  virtual Result<std::unique_ptr<ArrivingVm>> claim_vm() = 0;
  // Whether another migration has claimed a VMM for this VM.
  virtual bool is_vm_claimed() = 0;
  // Whether a VMM lives on this host that has yet to attach, and none would be launched in its
  // place.
  virtual bool expects_vmm() { return false; }
  // Whether another attempt would find a VMM, or launch one.
  virtual bool has_spare_vmm() = 0;
  // Whether another VMM has run the VM on this host since the migration began. The core's lock is
  // held.
  virtual bool has_run_here_since() { return false; }
  // The VM still runs at its source, so those so far were not of this VM. The lock is held too.
  virtual void forget_other_runs() {}
  // Whether a launch for an earlier migration may yet bring a VMM for this VM.
  virtual bool is_vmm_starting() { return false; }
  // Returns nothing if the host has no launcher.
  virtual Result<std::optional<Launch>> launch_vmm() = 0;
};

}  // namespace pageferry::driver

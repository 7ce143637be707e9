#pragma once

#include <vector>

#include "core/ownership/move.h"

// What a host has read from its stores for one decision.
//
// No lock covers them all, and a VM goes from one to the next meanwhile: a VMM that runs it begins
// a migration, which ends and is saved. So each value is read in the order of its fields, which is
// such that whatever moves on is found in at least one of them.
namespace pageferry::ownership {

struct AttachedVmm {
  enum class State : uint8_t { kRunning, kLeaving, kOther };

  VmmId id = 0;
  State state = State::kOther;

  bool has_vm() const { return state != State::kOther; }
};

// On one paused copy of a VM. The lists have only what bears that VM's name.
struct Evidence {
  std::optional<Move> saved;   // The history's account of the copy's own migration.
  bool boot_is_noted = false;  // By whoever has started the VM, beside that migration's notice.
  std::vector<AttachedVmm> vmms;
  std::vector<Move> under_way;
  std::vector<Move> history;
};

// What the VM's manager shows of a copy at its source.
struct ManagersEvidence {
  bool has_booted_it = false;    // The note of a boot is signed as this very VM's.
  bool runs_another_vm = false;  // What it runs under that name is another.
};

// On a loaded copy at a destination.
struct TakeOverEvidence {
  std::optional<Move> saved;
  bool boot_is_noted = false;
  std::optional<AttemptId> last_attempt;  // That got a VMM here, if there has been more than one.
  std::vector<AttachedVmm> vmms;
  std::vector<Move> listed;  // The VM's migrations, as operators are shown them.
};

// On a call from a source.
struct CallEvidence {
  struct Attempt {
    Record record;
    AttemptId followed;
  };

  std::vector<Attempt> under_way;  // Of all VMs.
  std::optional<Move> saved;       // Of the call's migration.
  bool is_being_saved = false;     // A change to that has yet to reach the disk.

  // The rest is left out for a call that is_routine().
  //
  // The agent has just restarted, and a VMM other than the migration's own has yet to attach.
  bool vmm_may_have_booted = false;
  Evidence copy;                  // For `saved`, if there is one.
  bool boot_was_shown = false;    // Since the host booted, whatever its disk has lost.
  std::vector<Stage> stages;      // Of the migrations that bear the name in the call,
  std::vector<AttachedVmm> vmms;  // and of the VMMs that do.
  bool saved_vmm_may_attach = false;
  bool any_vmm_may_attach = false;
  bool arrival_was_shown = false;  // Of the call's attempt, since the host booted.
};

}  // namespace pageferry::ownership

#pragma once

#include <string>
#include <string_view>

#include "fleet/nova.h"

// What each state of Nova's instances and migrations means for a host that is to be rebooted.
namespace pageferry::fleet {

// Why a host has to wait for an instance.
struct NovaHold {
  enum class Kind {
    kNone,
    kOnlyTheGrant,  // The host may be switched off, but must not refuse to start that domain.
    kForNow,        // Nova is at work on the instance, or can be asked to move it.
    kLasting        // A tenant or an operator has to act.
  };

  Kind kind = Kind::kNone;
  std::string why;
};

// For an instance that Nova has on the host, and for a migration from or to the host. A status
// that is not known is a lasting hold.
NovaHold hold_of(const NovaInstance& instance);
NovaHold hold_of(const NovaMigration& migration);

// Whether Nova live-migrates an instance with that status.
bool can_move(const NovaInstance& instance);
// Whether the instance has no domain that runs or is saved, and nothing is lost if a start fails.
bool is_off(const NovaInstance& instance);
// Whether it awaits its tenant's decision, and a revert would start no domain.
bool is_resize_of_a_stopped_instance(const NovaMigration& migration);
// Whether a migration with that status holds no host, whatever the state of its instance.
bool is_over(std::string_view migration_status);
// Whether libvirt is copying the instance's memory.
bool is_copying(const NovaMigration& migration);

}  // namespace pageferry::fleet

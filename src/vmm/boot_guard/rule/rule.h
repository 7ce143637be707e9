#pragma once

#include <optional>
#include <span>
#include <string>

#include "base/ids.h"
#include "base/result.h"
#include "vmm/boot_guard/rule/departure.h"
#include "vmm/boot_guard/rule/search.h"

// Whether a VM may be booted on this host, apart from what its fence says. A boot has to pass
// check_notices(), for the moves that are open here, and then check_departure(), for a VM that has
// left. The command, the VMM and the agent all decide by these, and each reads its own evidence.
// docs/ownership.md has the rules, and lab/model/boots.pml checks the design.
namespace pageferry::boot_rule {

struct Boot {
  std::string vm;
  uint32_t vmm = 0;  // Its PresenceId.
  // The VMM may be running the VM already. A refusal would then only hide that from a kept copy.
  bool may_have_begun = false;
  // Its fence has missed the VM's last run, and so cannot tell whether that has ended.
  bool is_unfenced = false;
  Ticket ticket;  // If the VM has a manager.
};

// The notice of one of the VM's moves on this host, and what has been found out about it.
struct Notice {
  std::string move;
  uint32_t holder = 0;  // The PresenceId of the VMM or the keeper that holds a copy.
  int process = 0;      // Of that VMM.
  bool is_handed_over = false;
  bool has_ended = false;  // The move has left the VM to that VMM.
  bool has_holder = false;
  bool vmm_lives = false;
  bool counts_without_holder = false;  // The move may go on, though nobody holds a copy.
};

// The error is kPending if only the copy of a dead VMM is in the way, which the agent may be about
// to give up.
Result<> check_notices(const Boot& boot, std::span<const Notice> notices);
// In its place for a VM with a manager, which has to be able to start it at any other time.
Result<> check_not_handed_over(const std::string& vm, std::span<const Notice> notices);

// What the admission of a boot rests on.
enum class Admission : bool {
  kCleared,  // The record has served its purpose.
  kByFence,  // No host has ruled a second copy out, so the fence has to.
};
// `left` is the host's record for the VM. `hosts` is null where no agent can ask them.
Result<Admission> check_departure(const Boot& boot, std::optional<vmm::Departure> left,
                                  OtherHosts* hosts);

// Whether the record is of this VM, and not of another with the same name.
bool is_of(const Boot& boot, const std::optional<vmm::Departure>& left);
// Whether a VMM has to put a question to the agent, since its attaching would not bring the record
// to bear: it has a manager, or the record wrongly leaves the boot to the fence.
bool must_ask_agent(const Boot& boot, const std::optional<vmm::Departure>& left);

std::unexpected<Error> refuse_as_twin(const std::string& vm, int first_process);

}  // namespace pageferry::boot_rule

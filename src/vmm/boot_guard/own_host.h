#pragma once

#include <filesystem>
#include <functional>
#include <string>

#include "base/ids.h"
#include "vmm/boot_guard/departure_record.h"
#include "vmm/boot_guard/rule/rule.h"
#include "vmm/presence.h"

// Reads what lies beside the agent's socket, and has rule/rule.h decide whether a VM may be booted.
// The agent does this for each VMM that calls, and the library for itself. A refusal changes
// nothing.
namespace pageferry::vmm {

// For a boot whose VMM has yet to start. Zero is the holder of a notice that has none.
inline constexpr PresenceId kNoVmmYet = UINT32_MAX;

struct Boot {
  std::filesystem::path socket;
  std::string vm;
  PresenceId vmm = 0;
  bool may_have_begun = false;
  bool is_unfenced = false;
  Ticket ticket;
  bool goes_by_name = false;  // As DomainId has it.

  // That type says what the fields mean.
  boot_rule::Boot for_rule() const { return {vm, vmm, may_have_begun, is_unfenced, ticket}; }
};

// Whether that move still counts, though neither a VMM nor a keeper of it can be seen.
using CountsWithoutHolder = std::function<bool(const std::string& move)>;

// Fails if the host is about to go down, or has a move of that VM open. The error is kPending if
// only the copy of a dead VMM is in the way, which the agent may be about to give up.
Result<> check_may_boot(const Boot& boot, const CountsWithoutHolder& counts);

// A VMM makes this check before it calls the agent. It may wait for a second.
Result<> look_before_calling(const Boot& boot);
// And this one afterwards. Without an agent's word, it also fails for a VM that has left.
Result<> check_own_boot(const Boot& boot, bool was_admitted);
// A note that no agent has made a record of yet counts as one.
Lookup<departure_record::Filed> find_departure(const Boot& boot);
// Fails if the VM has left, and only another host's answer can admit this boot.
Result<> check_needs_no_agent(const Boot& boot);

// For a VM with a manager, which has to be able to start it at any other time.
Result<> check_not_handed_over(const std::filesystem::path& socket, const std::string& vm);

}  // namespace pageferry::vmm

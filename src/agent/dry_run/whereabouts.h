#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "agent/host/host.h"

// Where a VM has gone from this host, and so whether booting it here would run it twice.
namespace pageferry {

// The move by which that VM has left, or is leaving, unless it has come back. Its `ask_at` says
// where to. One with other memory is another VM, whatever its name.
std::optional<v1::Migration> find_departure(const Host& host, std::string_view vm,
                                            std::span<const RegionShape> shapes);

// Whether that VM has arrived in a VMM that lives, and has yet to attach to this agent.
bool runs_unattached(const Host& host, std::string_view vm);

// Fails if `vmm` would boot a VM that has moved from here, or whose move has lost its ledger, and
// a host on its way says that it runs there: a supervisor may have restarted it. No answer refuses
// nothing, since that host may be why the VM is being booted.
// Returns the id of that move if the VM is known to run nowhere on its way.
Result<std::optional<std::string>> check_runs_nowhere_else(const Host& host, const VmmSession& vmm);

// For that id, once the VMM has attached. Or the next agent would ask about it again.
void forget_departure(Host& host, const std::string& id);

}  // namespace pageferry

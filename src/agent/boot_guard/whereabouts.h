#pragma once

#include "agent/evidence/attendance.h"
#include "agent/libvirt/domains.h"
#include "vmm/boot_guard/rule/rule.h"

// Asks, and answers, whether a VM that has left one host may run on another. docs/wire.md has the
// frames.
namespace pageferry::whereabouts {

// The rule's, with this agent's way to the other hosts. It waits for a few seconds at most.
Result<boot_rule::Admission> check_departure(const Host& host, const boot_rule::Boot& boot,
                                             const std::optional<vmm::Departure>& left);

// Whether a dry run's hello is a question of that.
bool is_question(const wire::Hello& hello);
// Whether a VMM runs the VM on this host now. Neither of these waits.
bool runs_here(Host& host, Roster& roster, const std::string& vm);
// A host that has had the VM, and says no, notes that `peer` is about to boot it.
wire::Frame answer(Host& host, Roster& roster, Attendance& attendance, Domains& domains,
                   const wire::Hello& question, const std::string& peer);

}  // namespace pageferry::whereabouts

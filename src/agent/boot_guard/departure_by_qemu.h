#pragma once

#include <span>
#include <string>

#include "agent/host/host.h"
#include "vmm/boot_guard/unheard_departure.h"

// Writes the record of a departure by QEMU's own migration. Each call may wait for other hosts, for
// a few seconds.
namespace pageferry::departure_by_qemu {

// `departure` has the move, its time and the ticket. The destination is the one address, or else
// the one among them whose agent has the domain.
Result<> record(Host& host, const std::string& vm, vmm::Departure departure,
                std::span<const std::string> addresses);

// The same from a note of the hook's, which is then removed.
Result<> record(Host& host, const vmm::UnheardDeparture& note);
// Does that if there is a note on that domain.
Result<> record_if_unheard(Host& host, DomainId domain);

}  // namespace pageferry::departure_by_qemu

#pragma once

#include <string>

#include "agent/host/host.h"
#include "vmm/boot_guard/unheard_departure.h"

// Writes the record of a departure by QEMU's own migration. Each call may wait for other hosts, for
// a few seconds.
namespace pageferry::departure_by_qemu {

// `departure` has the move, its time and the ticket. The record is only a lead unless an agent has
// answered at the destination, and, if that is a guess, has said that it runs the domain.
Result<> record(Host& host, const std::string& vm, vmm::Departure departure,
                const vmm::Destinations& destinations);

// The same from a note of the hook's, which is then removed.
Result<> record(Host& host, const vmm::UnheardDeparture& note);
// Does that if there is a note on that domain.
Result<> record_if_unheard(Host& host, DomainId domain);

}  // namespace pageferry::departure_by_qemu

#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "base/domain_ticket.h"
#include "base/lookup.h"
#include "vmm/boot_guard/rule/rule.h"
#include "vmm/fence/own_entry.h"

// Reads the records that agent/host/records/departures.h keeps.
namespace pageferry::vmm::departure_record {

std::filesystem::path folder_beside(const std::filesystem::path& socket);

// A record is filed under its VM's name. When another domain of that name leaves, the first one's
// record is set aside under this entry.
std::string entry_aside(const std::string& vm, Ticket ticket);
std::string vm_of(const std::string& entry);

Lookup<Departure> read(const std::filesystem::path& folder, const std::string& entry);

struct Filed {
  std::string entry;
  Departure departure;

  // A boot of the VM, under the name that it had as it left.
  boot_rule::Boot as_booted(bool is_unfenced) const {
    return {.vm = vm_of(entry), .is_unfenced = is_unfenced, .ticket = departure.ticket};
  }
};
// The record of that very VM. A domain's is found by its UUID, under any name.
Lookup<Filed> find(const std::filesystem::path& folder, DomainId domain);

fence::Move move_of(const Departure& departure);
// The same for the record under that name beside that socket, or zeros if there is none.
Result<fence::Move> move_of(const std::filesystem::path& socket, const std::string& vm);

}  // namespace pageferry::vmm::departure_record

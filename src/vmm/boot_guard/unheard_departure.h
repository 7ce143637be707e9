#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/domain_ticket.h"
#include "base/lookup.h"
#include "vmm/boot_guard/rule/departure.h"

// If QEMU's own migration has taken a domain away and no agent has recorded that, libvirt's hook
// (packaging/libvirt/hook) leaves a note among the records of departures. An agent turns the note
// into a record.
namespace pageferry::vmm {

// Where QEMU's own migration has taken a domain, by IP address.
struct Destinations {
  std::vector<std::string> addresses;
  // A tunnel names none, so these are hosts that libvirtd may have called. Otherwise there is one.
  bool are_guessed = false;
};

struct UnheardDeparture {
  std::string entry;
  std::string vm;       // As the domain's QEMU presents it, like the ticket of the next.
  Departure departure;  // It has neither a peer nor an address.
  Destinations destinations;

  DomainId domain() const;

  static bool is_entry(const std::string& name) { return name.starts_with('~'); }
  static Result<std::vector<UnheardDeparture>> all_in(const std::filesystem::path& folder);
  static Lookup<UnheardDeparture> find(const std::filesystem::path& folder, DomainId domain);
};

}  // namespace pageferry::vmm

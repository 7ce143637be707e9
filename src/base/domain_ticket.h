#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>

namespace pageferry {

// The ticket that a domain's QEMU presents is this hash (FNV-1a) of its UUID, or of its name if
// that is no name for a VM. It only lets a dry run catch a mistake early. A migration's own ticket
// is made by the agents, which ask libvirt: see Authenticator::ticket_of().
constexpr uint64_t domain_ticket(std::string_view uuid_or_name) {
  uint64_t hash = 14695981039346656037U;
  for (unsigned char letter : uuid_or_name) hash = (hash ^ letter) * 1099511628211U;
  return hash | 1;
}

constexpr bool is_uuid(std::string_view text) {
  auto fits = [](char letter, char form) {
    return form == '-' ? letter == '-'
                       : std::string_view("0123456789abcdefABCDEF").contains(letter);
  };
  return std::ranges::equal(text, std::string_view("xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx"), fits);
}

// The name and the ticket that a domain's QEMU presents. One of the two comes from its UUID.
struct DomainId {
  std::string_view vm;
  uint64_t ticket = 0;
  // Set if it is known that the ticket comes from the UUID, though the name may look like one.
  bool goes_by_name = false;

  // Whether both have one UUID, whatever they were called.
  constexpr bool is_same_domain(const DomainId& other) const {
    if (ticket == 0 || other.ticket == 0) return false;
    // Two domains that go by their UUIDs have equal tickets if they have one name.
    const bool are_uuids = !goes_by_name && !other.goes_by_name && is_uuid(vm) && is_uuid(other.vm);
    auto has_uuid_of = [](const DomainId& id, const DomainId& named) {
      return !named.goes_by_name && is_uuid(named.vm) && id.ticket == domain_ticket(named.vm);
    };
    return (are_uuids ? vm == other.vm : ticket == other.ticket) || has_uuid_of(*this, other) ||
           has_uuid_of(other, *this);
  }
};

}  // namespace pageferry

#pragma once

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

}  // namespace pageferry

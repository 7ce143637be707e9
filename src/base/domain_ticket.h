#pragma once

#include <cstdint>
#include <string_view>

namespace pageferry {

// The ticket of a domain of libvirt's is this hash (FNV-1a) of its UUID. If its name is no name for
// a VM, it goes by its UUID, and the hash is of its name instead. The agent cannot read the UUID
// that libvirt gave a domain, so the ticket is then what it holds QEMU to. It is no secret.
constexpr uint64_t domain_ticket(std::string_view uuid_or_name) {
  uint64_t hash = 14695981039346656037U;
  for (unsigned char letter : uuid_or_name) hash = (hash ^ letter) * 1099511628211U;
  return hash | 1;
}

}  // namespace pageferry

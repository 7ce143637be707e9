#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>

namespace pageferry::libvirt {

// What the command line with which libvirt starts a domain's QEMU says of it.
struct DomainCommand {
  std::string name;  // Or its UUID, if pageferry allows no such name.
  uint64_t ticket = 0;
  bool incoming = false;
  int listener = -1;        // The socket on which QEMU is to serve libvirt's monitor.
  size_t monitor_word = 0;  // Where that is said.
  uint64_t hash_of_uuid = 0;

  bool operator==(const DomainCommand&) const = default;
};

// Returns nothing for any other command line, such as those with which libvirt probes QEMU.
std::optional<DomainCommand> read_command(std::span<const std::string> words);

// What takes the place of `monitor_word`, so that QEMU serves a connected socket instead.
std::string monitor_on(int socket);

}  // namespace pageferry::libvirt

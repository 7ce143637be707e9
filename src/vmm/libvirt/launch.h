#pragma once

#include <filesystem>
#include <vector>

#include "vmm/boot_guard/own_host.h"
#include "vmm/libvirt/command_line.h"
#include "vmm/qemu/launch/launch.h"

// How `pageferry-qemu` puts the proxy between libvirt and a domain's QEMU.
namespace pageferry::libvirt {

// What the proxy is to do. It crosses exec() in the environment.
struct Orders {
  DomainCommand domain;
  int libvirt_monitor = -1;  // Our end of the monitor that QEMU takes for libvirt's.
  int adapter_monitor = -1;
  std::vector<std::string> shared_backends;  // The ids of those that libvirt asked to be private.
};

vmm::Boot boot_of(const DomainCommand& domain);
// For a domain that is booted or restored. It may wait for another host, for a few seconds.
Result<> check_has_not_left(const DomainCommand& domain);

// Replaces this process with `command`, with the adapter in it if that starts a domain. It returns
// only on failure.
Result<> exec_emulator(std::vector<std::string> command, const std::filesystem::path& adapter);

// As qemu::take_orders().
std::optional<Orders> take_orders();

}  // namespace pageferry::libvirt

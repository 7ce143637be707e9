#pragma once

#include <filesystem>
#include <string>

#include "base/lookup.h"

// A symbolic link beside the agent's socket for VMMs, which says that this host has been granted a
// reboot. Anyone can read it, also while the agent is down, and it is void after that reboot.
//
// The agent posts it and only then looks for VMs. Whoever starts a VM first lets that be seen, and
// only then looks for the notice. So at least one of the two sees the other.
namespace pageferry::reboot_notice {

// `grant` is for later agents. If it is empty, the notice is taken down.
Result<> post(const std::filesystem::path& vmm_socket, const std::string& grant);
// The grant that has been posted in this boot.
Lookup<std::string> read(const std::filesystem::path& vmm_socket);
// Fails with kRefused if there may be one, or if the host is shutting down.
Result<> check_none(const std::filesystem::path& vmm_socket);

// pageferry-shutdown.service posts a notice of its own, and only then lists the migrations. This
// is also true if that notice cannot be read.
bool is_shutting_down(const std::filesystem::path& vmm_socket);

}  // namespace pageferry::reboot_notice

#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "agent/config/config.h"
#include "base/result.h"

// For looking through the processes of this host.
namespace pageferry {

// What /proc tells of a process that has gone is empty.
Result<std::string> read_proc(const std::string& path);
Result<std::vector<int>> numbers_in(const std::string& path);
Result<std::vector<std::string>> thread_names_of(pid_t process);

// The whole machine, unless its boot id is not the kernel's, as where many hosts share one kernel.
std::filesystem::path root_of_host(const Config& config);

// Fails if /proc may hide a process of the host with that root_of_host() from this one, and says
// what to change.
Result<> check_sees_every_process(const std::filesystem::path& root);

}  // namespace pageferry

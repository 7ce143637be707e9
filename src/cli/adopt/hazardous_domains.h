#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/result.h"

// The domains that libvirt moves today, and that an adopted host refuses to. Either QEMU may crash
// or lose a request if it moves them while they are busy, as qemu::check_any_mover_is_safe() asks
// of a running QEMU. Or their QEMU has a user to whom the agent gives no key.
namespace pageferry::cli {

// Takes a user's name or number.
using AdmitsUser = std::function<bool(const std::string& user)>;

// Reads the .xml files of these folders, which are definitions or libvirtd's files of state.
// Returns the reason and the remedy by the name of each such domain.
Result<std::map<std::string, std::string>> find_hazardous_domains(
    const std::vector<std::filesystem::path>& folders, const AdmitsUser& admits);

}  // namespace pageferry::cli

#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

// The domains that libvirt moves today, and that an adopted host refuses to, since QEMU may crash
// or lose a request if it moves them while they are busy. qemu::check_any_mover_is_safe() asks a
// running QEMU the same.
namespace pageferry::cli {

// Takes a domain's XML, or libvirtd's file of its state. Returns the model of a controller that
// has a disk and is not known to be safe, or "" if there is none.
Result<std::string> hazardous_controller_in(std::string_view xml);

// Reads the .xml files of these folders. Returns that model by the name of each such domain.
Result<std::map<std::string, std::string>> find_hazardous_domains(
    const std::vector<std::filesystem::path>& folders);

}  // namespace pageferry::cli

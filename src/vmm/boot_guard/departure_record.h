#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "base/result.h"
#include "vmm/boot_guard/rule/departure.h"
#include "vmm/fence/own_entry.h"

// Reads the records that agent/host/records/departures.h keeps.
namespace pageferry::vmm::departure_record {

std::filesystem::path folder_beside(const std::filesystem::path& socket);
// Returns nothing only if there is no such record.
Result<std::optional<Departure>> read(const std::filesystem::path& folder, const std::string& vm);
// The id and the start of the move in the record beside that socket, or zeros.
fence::Move move_of(const std::filesystem::path& socket, const std::string& vm);

}  // namespace pageferry::vmm::departure_record

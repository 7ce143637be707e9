#pragma once

#include <span>
#include <string>
#include <vector>

namespace pageferry::qemu {

// Each text that could be the name of a file in a command line, or in a file for its -readconfig.
// Only QEMU can tell which of them are disks, and most are no files at all.
std::vector<std::string> files_named_in(std::span<const std::string> command);

}  // namespace pageferry::qemu

#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "os/fd.h"

// What makes a QEMU unsafe to move. Each refusal says why, and what to change.
namespace pageferry::qemu {

// Checks a type of device, network backend or object, by QEMU's name for it.
Result<> check_type(std::string_view type);

// Checks the driver of a block node.
Result<> check_block_driver(std::string_view driver);

// Checks a command line, program first. This catches the usual spellings before QEMU has opened
// anything. The adapter has the last word, since it asks QEMU what was really built.
Result<> check_command(std::span<const std::string> command);

// Locks the memory files that a command line names, and refuses one in which another VM has its
// memory. QEMU would write to it as it starts, before the adapter can ask anything. QEMU inherits
// the descriptors, so that no other VM can take a file meanwhile.
Result<std::vector<Fd>> lock_memory_files(std::span<const std::string> command);

}  // namespace pageferry::qemu

#pragma once

#include <google/protobuf/message.h>

#include <filesystem>
#include <string>

#include "base/result.h"
#include "os/fd.h"

// The files in `state_dir`. Each holds one message, behind a checksum.
namespace pageferry::state_file {

// Makes the directory and its parents, durably.
Result<> make_directory(const std::filesystem::path& dir);

// Keeps other agents out of the directory while the descriptor is open. It fails only if one is
// there, since a bad disk must not keep an agent from starting.
Result<Fd> lock_directory(const std::filesystem::path& dir);

std::string content_for(const google::protobuf::Message& message);

// The error is kNotFound if there is no such file.
Result<> read(const std::filesystem::path& file, google::protobuf::Message& message);

// Replaces the file in one step, durably, and makes its directory if that has vanished. Files with
// one extension share a draft, so crashes cannot litter the directory: write one at a time.
Result<> write(const std::filesystem::path& file, const google::protobuf::Message& message);

// The same for any content. `draft` is in the same directory.
Result<> replace(const std::filesystem::path& file, const std::filesystem::path& draft,
                 std::string_view content, mode_t mode);

// Durably, if it is there.
Result<> remove(const std::filesystem::path& file);

}  // namespace pageferry::state_file

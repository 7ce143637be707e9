#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/result.h"

namespace pageferry::cli {

// One change to the host. It happens whole or not at all, and QEMU works before and after it.
struct Step {
  std::string what;
  std::function<Result<>()> take;
};
using Steps = std::vector<Step>;

// What steps are made of.

// Empty if the folder is missing.
std::vector<std::filesystem::path> files_in(const std::filesystem::path& folder,
                                            std::string_view extension);
Result<std::string> read_text(const std::filesystem::path& file);
// Each of these replaces `file` in one go, durably. The first follows a link, and keeps the owner
// and the mode.
Result<> replace_text(const std::filesystem::path& file, std::string_view text);
Result<> replace_by_symlink(const std::filesystem::path& file, const std::filesystem::path& target);
Result<> replace_by_hard_link(const std::filesystem::path& file,
                              const std::filesystem::path& other);
// What they leave if they are interrupted, until the next one in that folder.
std::filesystem::path draft_for(const std::filesystem::path& file);
Result<> remove_file(const std::filesystem::path& file);
// Runs a shell command of our own, which must succeed, and returns its stdout.
Result<std::string> output_of(const std::string& command);

}  // namespace pageferry::cli

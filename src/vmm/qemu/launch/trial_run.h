#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"

// Tries the adapter in a QEMU with an empty machine, in a child process.
namespace pageferry::qemu {

// A trial ends with one of these exit codes, which QEMU itself never gives, or has failed.
enum class TrialResult : uint8_t { kMoves = 80, kMovesWithoutLog = 81, kMovesIfVerified = 82 };
inline constexpr const char* kTrialVariable = "PAGEFERRY_QEMU_TRIAL";

struct Trial {
  TrialResult result;
  std::string said;  // Which QEMU this is, or why its log is not believed.
};

// Call it while this process has one thread. It fails if no VM of that QEMU could move.
Result<Trial> run_trial(const std::filesystem::path& qemu, const std::filesystem::path& adapter);

}  // namespace pageferry::qemu

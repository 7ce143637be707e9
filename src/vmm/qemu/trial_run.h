#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "base/result.h"

// Tries a QEMU on an empty machine, in a process of its own. trial.cc is what runs inside that.
namespace pageferry::qemu {

// A trial ends with one of these exit codes, which QEMU itself never gives, or has failed.
enum class TrialResult : uint8_t { kMoves = 80, kMovesWithoutLog, kMovesIfVerified };
inline constexpr const char* kTrialVariable = "PAGEFERRY_QEMU_TRIAL";

struct Trial {
  TrialResult result;
  std::string said;  // Which QEMU it is, or what is wrong with its log.
};

// Fails if no VM of that QEMU can move.
Result<Trial> run_trial(const std::filesystem::path& qemu, const std::filesystem::path& adapter);

}  // namespace pageferry::qemu

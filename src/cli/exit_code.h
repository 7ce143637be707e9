#pragma once

#include <expected>
#include <string>

#include "base/result.h"

namespace pageferry::cli {

// Scripts rely on these numbers; docs/cli.md lists them.
enum class ExitCode {
  kOk = 0,
  kError = 1,
  kUsage = 2,
  kNoAgent = 3,
  kNotFound = 4,
  kRefused = 5,
  kMigrationFailed = 10,
  kMigrationCancelled = 11,
  kVmLost = 12,
  kNotDrained = 13,
  kRolloutStopped = 14,
  kOutcomeUnknown = 15,
  kWouldNotFit = 16,
  kStillPaused = 17,
  kStaleMemory = 18,
  kInterrupted = 130,
};

// Why a command could not do its job.
struct Failure {
  Failure(ExitCode exit_code, std::string why) : code(exit_code), message(std::move(why)) {}
  // Implicit, so that PF_TRY passes an Error on.
  Failure(Error error) : Failure(code_of(error.kind), std::move(error.message)) {}

  static constexpr ExitCode code_of(Error::Kind kind) {
    return kind == Error::Kind::kInvalid    ? ExitCode::kUsage
           : kind == Error::Kind::kNotFound ? ExitCode::kNotFound
           : kind == Error::Kind::kRefused  ? ExitCode::kRefused
                                            : ExitCode::kError;
  }

  ExitCode code;
  std::string message;
};

template <typename T>
using OrFailure = std::expected<T, Failure>;

template <typename... Args>
std::unexpected<Failure> give_up(ExitCode code, fmt::format_string<Args...> format,
                                 Args&&... args) {
  return std::unexpected(Failure(code, fmt::format(format, std::forward<Args>(args)...)));
}

}  // namespace pageferry::cli

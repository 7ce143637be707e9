#include "wire/reasons.h"

#include <fmt/core.h>

namespace pageferry::wire {
namespace {

constexpr std::string_view kHasNoRecord = "its agent has no record of this migration's VMM";
constexpr std::string_view kHasJustRestarted = "its agent has just restarted";
constexpr std::string_view kVmmMayReturn = ", but a VMM there has yet to attach again";
constexpr std::string_view kHasRunThere =
    "has run on that host since, so this copy is stale; abandon it";

std::string words_for(Refusal refusal, std::string_view vm) {
  switch (refusal) {
    case Refusal::kNoRecord:
      return std::string(kHasNoRecord);
    case Refusal::kNoRecordYet:
      return fmt::format("{}{}", kHasNoRecord, kVmmMayReturn);
    case Refusal::kJustRestarted:
      return fmt::format("{}{}", kHasJustRestarted, kVmmMayReturn);
    case Refusal::kMayHearOfBoot:
      return fmt::format("its own copy has not run{}", kVmmMayReturn);
    case Refusal::kHasRunSince:
      return fmt::format("{} {}", vm, kHasRunThere);
    case Refusal::kNoSeat:
    case Refusal::kOther:
      break;
  }
  return {};
}

}  // namespace

Reject reject_for(Refusal refusal, std::string_view vm) {
  return {.reason = std::string_view(words_for(refusal, vm)), .refusal = refusal};
}

}  // namespace pageferry::wire

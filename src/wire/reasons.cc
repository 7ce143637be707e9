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
    case Refusal::kOther:
      break;
  }
  return {};
}

}  // namespace

Reject reject_for(Refusal refusal, std::string_view vm) {
  return {.reason = std::string_view(words_for(refusal, vm)), .refusal = refusal};
}

namespace version8 {

// A lane's hello has the migration's key.
Purpose purpose_of(const Hello& hello, bool only_asks, bool debriefs) {
  if (debriefs) return Purpose::kDebrief;
  if (hello.epoch == kLastEpoch) return only_asks ? Purpose::kEndingQuery : Purpose::kFarewell;
  if (only_asks) return Purpose::kDryRun;
  bool is_query = hello.after && !hello.may_begin && hello.key == FingerprintKey{};
  return is_query ? Purpose::kQuery : Purpose::kLane;
}

Refusal refusal_in(std::string_view reason) {
  if (reason.contains(kHasRunThere)) return Refusal::kHasRunSince;
  if (reason == kHasNoRecord) return Refusal::kNoRecord;
  if (!reason.ends_with(kVmmMayReturn)) return Refusal::kOther;
  if (reason.starts_with(kHasNoRecord)) return Refusal::kNoRecordYet;
  return reason.starts_with(kHasJustRestarted) ? Refusal::kJustRestarted : Refusal::kMayHearOfBoot;
}

Remark remark_in(std::string_view reason) {
  if (reason == kStartedAfresh || reason.starts_with(kHasRunHere)) return Remark::kHasRunSince;
  return reason.contains(kArrivedStopped) ? Remark::kArrivedStopped : Remark::kNone;
}

}  // namespace version8
}  // namespace pageferry::wire

#pragma once

#include <string_view>

#include "wire/frames.h"

// The words that go with a Refusal or a Remark. They are for people, and decide nothing.
namespace pageferry::wire {

Reject reject_for(Refusal refusal, std::string_view vm = {});

inline constexpr std::string_view kArrivedStopped =
    "the VM arrived stopped, since its VMM could not start it; see the VMM's log";
// For Remark::kHasRunSince, a source's whole reason, and the start of a destination's.
inline constexpr std::string_view kStartedAfresh =
    "the VM has been started afresh at the source, so this copy is stale";
inline constexpr std::string_view kHasRunHere =
    "the VM has run on this host since, so this copy is stale";

}  // namespace pageferry::wire

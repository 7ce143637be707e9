#pragma once

#include <string_view>

#include "wire/frames.h"

// The words that go with a Refusal or a Remark. They are for people, but version 8 has no such
// fields and goes by these very words. So they must not change while it is spoken.
namespace pageferry::wire {

Reject reject_for(Refusal refusal, std::string_view vm = {});

inline constexpr std::string_view kArrivedStopped =
    "the VM arrived stopped, since its VMM could not start it; see the VMM's log";
// For Remark::kHasRunSince, a source's whole reason, and the start of a destination's.
inline constexpr std::string_view kStartedAfresh =
    "the VM has been started afresh at the source, so this copy is stale";
inline constexpr std::string_view kHasRunHere =
    "the VM has run on this host since, so this copy is stale";

// What an agent of version 8 means, in a frame or in a record that it has left. Nothing else reads
// a reason, and this goes with that version.
namespace version8 {

Purpose purpose_of(const Hello& hello, bool only_asks, bool debriefs);
Refusal refusal_in(std::string_view reason);
Remark remark_in(std::string_view reason);

}  // namespace version8
}  // namespace pageferry::wire

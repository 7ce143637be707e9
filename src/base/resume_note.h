#pragma once

#include <cstdint>

namespace pageferry {

// A word of a ledger that its VMM writes. It outlives the VMM, and so can prove
// that the VM never ran there after the pause. A VMM that does not know of it leaves kUnknown.
enum class ResumeNote : uint64_t { kUnknown, kNotBegun, kBegun };
inline constexpr uint64_t kResumeNoteOffset = 4080;  // This must never change.

// A VMM writes 1 here as it detaches, for a keeper that has no agent to tell it so.
inline constexpr uint64_t kDetachNoteOffset = 4064;  // Nor must this.

// A source's VMM writes 1 here once its manager wants the VM to stay, since no agent may hear that.
inline constexpr uint64_t kCalledOffOffset = 4040;  // Nor this.

// Either VMM does so here while its guest is powered off, or it has been told to exit.
inline constexpr uint64_t kShutDownOffset = 4032;  // Nor this.

// What came of that resume, or of one at the source. The VMM writes it, also when no agent hears.
enum class RunNote : uint64_t { kUnknown, kRuns, kStandsStill };
inline constexpr uint64_t kRunNoteOffset = 4048;  // This must never change.

// Where in a source's ledger the VMM may leave the VM's state, or zero. That follows a word which
// is one more than its size, and zero until all of it is there.
inline constexpr uint64_t kStateNoteOffset = 4056;  // This must never change.

// Until the fence's mark names that state, the word is here instead. No fence can call such a copy
// stale, and an agent that does not know this finds no state.
inline constexpr uint64_t kUnmarkedStateOffset = 4024;  // This must never change.

// The agent writes the migration's id here, for the fence. Zero means that it is not known.
inline constexpr uint64_t kMoveOffset = 4016;  // This must never change.
// At a destination, its attempt. At a source, one that has proof that it never ran the VM.
inline constexpr uint64_t kAttemptOffset = 4008;  // Nor must this.
// At a destination, an earlier attempt that has such proof.
inline constexpr uint64_t kFormerAttemptOffset = 4000;  // Nor must this.
// And when the source began the move, in milliseconds of this host's Unix time.
inline constexpr uint64_t kBeganOffset = 3992;  // Nor must this.

// The agent writes 1 here if the migration compares all memory after the pause.
inline constexpr uint64_t kVerifiesOffset = 3984;  // This must never change.

// The agent writes 1 here once nothing depends on the ledger, and before it tells of the ending.
inline constexpr uint64_t kSpentOffset = 4088;  // This must never change.

}  // namespace pageferry

#pragma once

#include <cstdint>

namespace pageferry {

// The one word of a ledger that its VMM writes. It outlives the VMM, and so can prove
// that the VM never ran there after the pause. A VMM that does not know of it leaves kUnknown.
enum class ResumeNote : uint64_t { kUnknown, kNotBegun, kBegun };
inline constexpr uint64_t kResumeNoteOffset = 4080;  // This must never change.

}  // namespace pageferry

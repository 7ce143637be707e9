#pragma once

#include "base/ids.h"

// A migration's id ends in a checksum over the rest of it and the presence id of the VMM that it
// leaves. So a planner can tell from a destination's word alone whether a move was of the VM that
// it knew, or of one that was booted under that name since. It is no defence against a liar.
namespace pageferry {

// Keeps the first 44 bits of `drawn`.
constexpr MigrationId tie_to_vmm(MigrationId drawn, uint32_t presence_id) {
  constexpr int kCheckBits = 20;
  constexpr uint64_t kGoldenRatio = 0x9e37'79b9'7f4a'7c15;
  const uint64_t kept = drawn.value >> kCheckBits;
  const uint64_t hash = (kept * kGoldenRatio ^ presence_id) * kGoldenRatio;
  return {kept << kCheckBits | hash >> (64 - kCheckBits)};
}

}  // namespace pageferry

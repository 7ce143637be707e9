#pragma once

#include <array>
#include <cstdint>

#include "base/limits.h"

namespace pageferry {

// A keyed hash of one block. The key is drawn for each migration, and known to its two agents.
using Fingerprint = std::array<uint64_t, 2>;
using FingerprintKey = std::array<uint64_t, 2>;

// A short hash of each slice of a block: see delta/tags.h.
using Tags = std::array<uint16_t, kBlockSlices>;

}  // namespace pageferry

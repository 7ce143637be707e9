#pragma once

#include <array>
#include <cstdint>

namespace pageferry {

// A keyed hash of one block. The key is drawn for each migration, and known to its two agents.
using Fingerprint = std::array<uint64_t, 2>;
using FingerprintKey = std::array<uint64_t, 2>;

}  // namespace pageferry

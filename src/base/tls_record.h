#pragma once

#include "base/units.h"

// How TLS 1.3 cuts a lane's bytes up. The link is paced by what they cost there.
namespace pageferry {

inline constexpr uint64_t kTlsRecordBytes = 16 * kKiB;
inline constexpr uint64_t kTlsRecordOverhead = 22;  // Header, content type and tag.

}  // namespace pageferry

#pragma once

#include <string>

#include "base/result.h"

namespace pageferry::qemu {

// How far the dirty log of the QEMU that this process is can be believed.
struct LogTrust {
  // With kIfVerified it has the layout that we expect, which does not show that it misses nothing.
  enum class Level { kNone, kIfVerified, kFull };

  Level level = Level::kFull;
  std::string doubt;
};

// Fails unless the adapter was read against this QEMU's version, and tested on it.
Result<> check_version_is_known();

// Call it before main(), since QEMU's sandbox allows no child. A version that is not known is tried
// in another process, so that a layout which has changed cannot end the VM.
LogTrust find_trust_in_log();

}  // namespace pageferry::qemu

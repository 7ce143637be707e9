#pragma once

#include <string>

#include "base/result.h"

namespace pageferry::qemu {

// An operator lists builds of QEMU here, one a line, whose dirty log is to be believed. With that
// their VMs move without postcopy, and only what was written is compared after the pause. None is
// listed by default, since a log that misses a write corrupts the VM. List a build once verified
// moves of the site's own VMs have missed no block. See journal/decisions/unknown-qemus.md.
inline constexpr const char* kTrustedBuildsFile = "/etc/pageferry/trusted-qemu-builds";

// How far the dirty log of the QEMU that this process is can be believed.
class LogTrust {
 public:
  // It believes only a build whose source was read.
  LogTrust();
  // Call this before main(), since QEMU's sandbox allows no child. Any other build is tried in
  // another process, so that a layout which has changed cannot end the VM.
  static LogTrust after_trial();
  // For that process.
  static LogTrust for_trial();

  // Fails unless the log can be used in a move that does or does not verify. It reads the
  // operator's list each time.
  Result<> check(bool move_verifies) const;

 private:
  std::string build_;  // As in "8.2.2 (Debian 1:8.2.2+ds-0ubuntu1.4)".
  bool is_known_ = false;
  Result<> trial_ = fail("it has not been tried");
};

}  // namespace pageferry::qemu

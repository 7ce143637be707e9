#pragma once

#include "cli/adopt/steps.h"
#include "os/fd.h"

// Puts pageferry-qemu at QEMU's own path, and QEMU back. After each step that path runs a QEMU of
// the installed version, also if dpkg upgrades it before the next step is taken. See
// journal/decisions/adopting-a-host.md.
namespace pageferry::cli {

// Keeps apt, dpkg and another `adopt` away while the result lives. Under dpkg it does nothing.
Result<Fd> lock_packages();

// Whether QEMU has been set aside, and its path has neither it nor pageferry-qemu.
bool is_qemus_path_the_sites();

// The steps that are still to be taken, in order.
Result<Steps> plan_taking_qemus_path();
Result<Steps> plan_returning_qemus_path();

}  // namespace pageferry::cli

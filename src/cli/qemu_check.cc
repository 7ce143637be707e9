#include "cli/qemu_check.h"

#include "daemon/printable.h"
#include "vmm/qemu/launch/launch.h"
#include "vmm/qemu/launch/trial_run.h"

namespace pageferry::cli {
namespace {

using enum Finding::Level;
using qemu::TrialResult;

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr bool kHasSanitizer = true;
#else
constexpr bool kHasSanitizer = false;
#endif

}  // namespace

Finding check_qemu(const std::filesystem::path& qemu, const std::filesystem::path& adapter) {
  // The host's VMs may have a VMM of their own.
  if (Result<> found = qemu::check_adapter(adapter); !found) {
    return {kWarning, "no VM of QEMU can move here: " + found.error().message,
            "install the package pageferry-qemu"};
  }
  if (kHasSanitizer) return {kWarning, "not tried: a sanitizer cannot be preloaded into it"};
  const Result<qemu::Trial> trial = qemu::run_trial(qemu, adapter);
  const std::string said = printable(trial ? trial->said : trial.error().message);
  auto is = [&](TrialResult result) { return trial && trial->result == result; };
  if (is(TrialResult::kMoves)) {
    return {kOk, fmt::format("{} is {}, and has logged and saved an empty machine", qemu.native(),
                             said)};
  }
  if (is(TrialResult::kMovesIfVerified)) {
    return {kWarning,
            fmt::format("{} has passed its trial, but its VMs need postcopy, and each move is "
                        "verified: {}",
                        qemu.native(), said)};
  }
  if (is(TrialResult::kMovesWithoutLog)) {
    return {kWarning,
            fmt::format("the VMs of {} need postcopy, and all their memory is compared: {}",
                        qemu.native(), said),
            "use a QEMU that docs/compatibility.md lists, or give virsh migrate --postcopy"};
  }
  return {
      kProblem, fmt::format("no VM of {} can move on pageferry: {}", qemu.native(), said),
      fmt::format("use a QEMU that docs/compatibility.md lists. If this host's VMs have another, "
                  "link {} to that",
                  qemu::kHostsChoice)};
}

}  // namespace pageferry::cli

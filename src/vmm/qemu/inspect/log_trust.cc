#include "vmm/qemu/inspect/log_trust.h"

#include <dlfcn.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <fstream>

#include "vmm/qemu/hooks/build.h"
#include "vmm/qemu/hooks/exports.h"
#include "vmm/qemu/hooks/safety.h"
#include "vmm/qemu/launch/trial_run.h"

namespace pageferry::qemu {
namespace {

// What the adapter does with the log, and each listed device, was read in the sources of these
// releases, and tested on them.
constexpr std::string_view kKnown[] = {"7.2", "8.2", "9.2", "10.0", "10.1", "11.1"};

// The result of `query-version`. No monitor answers before main().
struct VersionInfo {
  struct Triple {
    int64_t major, minor, micro;
  };
  const Triple* qemu;
  const char* package;
};

// A line may be as `qemu-system-x86_64 --version` prints it, and as any editor saves it.
bool is_listed(const std::string& build) {
  std::ifstream file(kTrustedBuildsFile);
  for (std::string line; std::getline(file, line);) {
    line.erase(std::min(line.find('#'), line.size()));
    line.erase(line.find_last_not_of(" \t\r") + 1);
    line.erase(0, line.find_first_of("0123456789"));
    if (!line.empty() && line == build) return true;
  }
  return false;
}

Result<> try_own_program() {
  Dl_info adapter{};
  if (::dladdr(static_cast<const void*>(kKnown), &adapter) == 0)
    return fail("the adapter cannot find its own file");
  const Trial trial =
      PF_TRY(run_trial(std::filesystem::read_symlink("/proc/self/exe"), adapter.dli_fname));
  if (trial.result == TrialResult::kMovesWithoutLog) return fail("{}", trial.said);
  return {};
}

}  // namespace

LogTrust::LogTrust() {
  auto* query = exported<const VersionInfo*(QemuError**)>("qmp_query_version");
  if (query == nullptr) return;
  const VersionInfo& version = *query(nullptr);
  const Build build{version.qemu->major, version.qemu->minor, version.qemu->micro, version.package};
  build_ = build.name();
  is_known_ = build.is_among(kKnown);
}

LogTrust LogTrust::after_trial() {
  LogTrust trust;
  if (!trust.is_known_) trust.trial_ = catching(try_own_program);
  return trust;
}

LogTrust LogTrust::for_trial() {
  LogTrust trust;
  trust.trial_ = {};
  return trust;
}

Result<> LogTrust::check(bool move_verifies) const {
  if (is_known_ || (trial_ && (move_verifies || is_listed(build_)))) return {};
  const std::string doubt = fmt::format("the dirty log of QEMU {} is not known to be safe",
                                        build_.empty() ? "without a version" : build_);
  if (trial_) {
    return fail("{}. Once its moves have shown no missed blocks, add the line \"{}\" to {}", doubt,
                build_, kTrustedBuildsFile);
  }
  return fail("{}, and has failed its trial: {}. Use QEMU {}, as released or as Debian builds it",
              doubt, trial_.error().message, fmt::join(kKnown, ", "));
}

}  // namespace pageferry::qemu

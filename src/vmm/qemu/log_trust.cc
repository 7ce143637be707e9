#include "vmm/qemu/log_trust.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "vmm/qemu/exports.h"
#include "vmm/qemu/safety.h"
#include "vmm/qemu/trial_run.h"

namespace pageferry::qemu {
namespace {

constexpr std::string_view kKnownVersions[] = {"7.2", "8.2", "9.2", "10.0", "10.1", "11.1"};

// No monitor answers before main(). This is what `query-version` calls, and the start of its
// result.
std::string own_version() {
  struct Numbers {
    int64_t major, minor;
  };
  auto* query = exported<Numbers**(QemuError**)>("qmp_query_version");
  if (query == nullptr) return "without a version";
  const Numbers* numbers = *query(nullptr);
  return fmt::format("{}.{}", numbers->major, numbers->minor);
}

Result<Trial> try_own_program() {
  Dl_info adapter{};
  if (::dladdr(static_cast<const void*>(kKnownVersions), &adapter) == 0)
    return fail("the adapter cannot find its own file");
  return run_trial(std::filesystem::read_symlink("/proc/self/exe"), adapter.dli_fname);
}

}  // namespace

Result<> check_version_is_known() {
  std::string version = own_version();
  if (std::ranges::count(kKnownVersions, version) > 0) return {};
  return fail("the dirty log of QEMU {} is not known to be safe; those of {} are", version,
              fmt::join(kKnownVersions, ", "));
}

LogTrust find_trust_in_log() {
  using enum LogTrust::Level;
  Result<> known = check_version_is_known();
  if (known) return {kFull};
  Result<Trial> trial = catching(try_own_program);
  if (trial && trial->result == TrialResult::kMovesIfVerified)
    return {kIfVerified, known.error().message};
  return {kNone, fmt::format("{}, and this one has failed its trial: {}", known.error().message,
                             trial ? trial->said : trial.error().message)};
}

}  // namespace pageferry::qemu

#include "cli/adopt/libvirtd_restart.h"

#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <memory>

#include "cli/adopt/steps.h"
#include "os/fd.h"
#include "os/process.h"

namespace pageferry::cli {
namespace {

namespace fs = std::filesystem;
using enum Error::Kind;

// Wakes the stopped daemon, also if `adopt` is killed or held up. If a line comes within 10 s, the
// daemon wakes to a SIGTERM, and so begins no migration. Units that require the daemon are left
// running: systemd would stop them first, and they may call the daemon as they stop.
constexpr std::string_view kWaker = R"sh(exec setsid -w sh -c '
  if [ "$(timeout 10 head -n 1)" = restart ]; then
    kill -TERM {0}; kill -CONT {0}
    exec systemctl --job-mode=ignore-requirements restart {1}
  fi
  kill -CONT {0}; cat >/dev/null; kill -CONT {0}; exit 1')sh";

Result<> check_no_migration(const fs::path& run_dir) {
  for (const fs::path& file : files_in(run_dir, ".xml")) {
    if (PF_TRY(read_text(file)).contains(" async='migration "))
      return fail(kRefused, "that would end the migration of {}", file.stem().native());
  }
  return {};
}

// The daemon is stopped before the look for migrations, so that none begins after it.
Result<> restart_driver(const fs::path& run_dir, pid_t daemon, std::string_view unit) {
  // NOLINTNEXTLINE(cert-env33-c): the command has only a number and a name of our own.
  std::unique_ptr<FILE, int (*)(FILE*)> waker(
      ::popen(fmt::format(kWaker, daemon, unit).c_str(), "we"), ::pclose);
  if (!waker || ::kill(daemon, SIGSTOP) != 0) return fail_errno("pausing process {}", daemon);
  PF_TRY(check_no_migration(run_dir));
  if (std::fputs("restart\n", waker.get()) == EOF || ::pclose(waker.release()) != 0)
    return fail("{} was not restarted; see `systemctl status {}`", unit, unit);
  return {};
}

}  // namespace

Result<> restart_libvirtd(const fs::path& run_dir) {
  const fs::path pid_file = run_dir / "driver.pid";
  const pid_t driver = ::access(pid_file.c_str(), F_OK) == 0 ? PF_TRY(writer_of(pid_file)) : 0;
  std::vector<std::string> units = {"libvirtd"};
  if (::access("/run/libvirt/virtqemud-sock", F_OK) == 0) units.emplace_back("virtqemud");
  for (const std::string& unit : units) {
    if (driver != 0 &&
        PF_TRY(output_of("systemctl show --value -p MainPID " + unit)) == std::to_string(driver))
      return restart_driver(run_dir, driver, unit);
  }
  // No unit runs domains now, but one may be starting on the old settings.
  PF_TRY(check_no_migration(run_dir));
  for (const std::string& unit : units) PF_TRY(output_of("systemctl try-restart " + unit));
  return {};
}

}  // namespace pageferry::cli

#include "cli/qemu_check.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "daemon/printable.h"
#include "os/wait.h"
#include "vmm/qemu/hooks/safety.h"
#include "vmm/qemu/launch/launch.h"

namespace pageferry::cli {
namespace {

using enum Finding::Level;
using qemu::TrialResult;

// It takes a tenth of a second. A QEMU into which nothing can be preloaded would wait for ever.
constexpr Duration kPatience = 15s;

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr bool kHasSanitizer = true;
#else
constexpr bool kHasSanitizer = false;
#endif

struct Ending {
  int status = 0;  // As waitpid() gives it.
  std::string last_line;
};

std::string last_line_of(const Fd& file) {
  constexpr off_t kMostBytes = 1000;
  constexpr std::string_view kOurs = "pageferry: ";
  off_t from = std::max<off_t>(::lseek(file.get(), 0, SEEK_END) - kMostBytes, 0);
  std::string text(kMostBytes, '\0');
  text.resize(std::max<ssize_t>(::pread(file.get(), text.data(), text.size(), from), 0));
  while (text.ends_with('\n')) text.pop_back();
  text.erase(0, text.rfind('\n') + 1);
  return printable(text.starts_with(kOurs) ? text.substr(kOurs.size()) : text);
}

Result<Ending> run_trial(const std::filesystem::path& program,
                         const std::filesystem::path& adapter) {
  Fd output(::memfd_create("pageferry-trial", MFD_CLOEXEC));
  if (!output) return fail_errno("making a file for its output");
  pid_t child = ::fork();
  if (child < 0) return fail_errno("starting a process");
  if (child == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    for (int fd : {STDOUT_FILENO, STDERR_FILENO}) ::dup2(output.get(), fd);
    qemu::say(qemu::exec_trial(program, adapter).error().message);
    ::_exit(EXIT_FAILURE);
  }
  int status = 0;
  for (Instant deadline = now() + kPatience; ::waitpid(child, &status, WNOHANG) == 0;) {
    if (now() >= deadline) {
      ::kill(child, SIGKILL);
      ::waitpid(child, nullptr, 0);
      return fail("the adapter did not answer from inside it within {}",
                  format_duration(kPatience));
    }
    std::this_thread::sleep_for(5ms);
  }
  return Ending{status, last_line_of(output)};
}

std::string cause_of(const Ending& ending) {
  if (WIFSIGNALED(ending.status))
    return fmt::format("it died of signal {}. {}", WTERMSIG(ending.status), ending.last_line);
  if (!ending.last_line.empty()) return ending.last_line;
  return fmt::format("it exited with {}, and said nothing", WEXITSTATUS(ending.status));
}

}  // namespace

Finding check_qemu(const std::filesystem::path& qemu, const std::filesystem::path& adapter) {
  // The host's VMs may have a VMM of their own.
  if (Result<> found = qemu::check_adapter(adapter); !found) {
    return {kWarning, "no VM of QEMU can move here: " + found.error().message,
            "install the package pageferry-qemu"};
  }
  if (kHasSanitizer) return {kWarning, "not tried: a sanitizer cannot be preloaded into it"};
  Result<Ending> ending = run_trial(qemu, adapter);
  auto is = [&](TrialResult result) {
    return ending && WIFEXITED(ending->status) &&
           WEXITSTATUS(ending->status) == std::to_underlying(result);
  };
  if (is(TrialResult::kMoves)) {
    return {kOk, fmt::format("{} is {}, and has logged and saved an empty machine", qemu.native(),
                             ending->last_line)};
  }
  if (is(TrialResult::kMovesWithoutLog)) {
    return {kWarning,
            fmt::format("the VMs of {} need postcopy, and all their memory is compared: {}",
                        qemu.native(), ending->last_line),
            "use a QEMU that docs/qemu.md lists, or give virsh migrate --postcopy"};
  }
  return {
      kProblem,
      fmt::format("no VM of {} can move on pageferry: {}", qemu.native(),
                  ending ? cause_of(*ending) : ending.error().message),
      fmt::format("use a QEMU that docs/qemu.md lists. If this host's VMs have another, link {} "
                  "to that",
                  qemu::kHostsChoice)};
}

}  // namespace pageferry::cli

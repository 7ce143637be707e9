#include "vmm/qemu/launch/trial_run.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>
#include <utility>

#include "os/wait.h"
#include "vmm/qemu/hooks/safety.h"
#include "vmm/qemu/launch/launch.h"

namespace pageferry::qemu {
namespace {

// It takes a tenth of a second. A QEMU into which nothing can be preloaded would wait for ever.
constexpr Duration kPatience = 15s;

Result<> exec_trial(const std::filesystem::path& qemu, const std::filesystem::path& adapter) {
  // clang-format off
  std::vector<std::string> command{
      qemu, "-S", "-nodefaults", "-no-user-config", "-display", "none", "-m", "16M",
      "-machine", "q35,memory-backend=ram", "-accel", "kvm", "-accel", "tcg",
      "-object", "memory-backend-memfd,id=ram,size=16M,share=on"};
  // clang-format on
  MonitorSockets monitor = PF_TRY(add_monitor(command));
  preload(adapter, kTrialVariable, std::to_string(monitor.ours.get()));
  return exec(std::move(command));
}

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
  return text.starts_with(kOurs) ? text.substr(kOurs.size()) : text;
}

Result<Ending> run_to_end(const std::filesystem::path& program,
                          const std::filesystem::path& adapter) {
  Fd output(::memfd_create("pageferry-trial", MFD_CLOEXEC));
  if (!output) return fail_errno("making a file for its output");
  pid_t child = ::fork();
  if (child < 0) return fail_errno("starting a process");
  if (child == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    for (int fd : {STDOUT_FILENO, STDERR_FILENO}) ::dup2(output.get(), fd);
    ::close_range(STDERR_FILENO + 1, ~0U, 0);
    say(exec_trial(program, adapter).error().message);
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

Result<Trial> run_trial(const std::filesystem::path& qemu, const std::filesystem::path& adapter) {
  const Ending ending = PF_TRY(run_to_end(qemu, adapter));
  using enum TrialResult;
  for (const TrialResult result : {kMoves, kMovesWithoutLog, kMovesIfVerified}) {
    if (WIFEXITED(ending.status) && WEXITSTATUS(ending.status) == std::to_underlying(result))
      return Trial{result, ending.last_line};
  }
  return fail("{}", cause_of(ending));
}

}  // namespace pageferry::qemu

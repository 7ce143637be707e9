#include "agent/host/launcher.h"

#include <fcntl.h>
#include <sched.h>
#include <spawn.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <thread>
#include <vector>

#include "base/check.h"
#include "base/units.h"
#include "os/fd.h"

namespace pageferry {
namespace {

using Strings = std::vector<std::string>;

Strings environment_for(std::string_view vm, std::string_view source,
                        const std::filesystem::path& vmm_socket,
                        std::span<const RegionShape> regions) {
  std::string shapes;
  for (auto [bytes, page_bytes] : regions) {
    shapes += fmt::format("{}{}:{}", shapes.empty() ? "" : ",", bytes, page_bytes);
  }
  const Strings ours = {
      fmt::format("PAGEFERRY_VM={}", vm), fmt::format("PAGEFERRY_SOURCE={}", source),
      "PAGEFERRY_VMM_SOCKET=" + vmm_socket.native(), "PAGEFERRY_REGIONS=" + shapes};
  Strings all = ours;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    std::string_view name(*entry, std::string_view(*entry).find('=') + 1);
    auto replaces = [&](const std::string& our) { return our.starts_with(name); };
    // That socket is for the agent to speak to systemd.
    if (name != "NOTIFY_SOCKET=" && std::ranges::none_of(ours, replaces)) all.emplace_back(*entry);
  }
  return all;
}

std::vector<char*> pointers_to(Strings& strings) {
  std::vector<char*> pointers;
  for (std::string& string : strings) pointers.push_back(string.data());
  pointers.push_back(nullptr);
  return pointers;
}

// A child takes these over from the thread that spawns it.
void become_ordinary_thread() {
  cpu_set_t all;
  std::memset(&all, 0xff, sizeof all);
  ::sched_setaffinity(0, sizeof all, &all);
  sched_param none{};
  ::sched_setscheduler(0, SCHED_OTHER, &none);
  ::setpriority(PRIO_PROCESS, 0, 0);
}

Result<pid_t> spawn(Strings command, Strings environment) {
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  for (int fd : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    posix_spawn_file_actions_addopen(&files, fd, "/dev/null", O_RDWR, 0);
  }
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  pid_t pid = 0;
  int error = ::posix_spawnp(&pid, command[0].c_str(), &files, &attributes,
                             pointers_to(command).data(), pointers_to(environment).data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (error == 0) return pid;
  errno = error;
  return fail_errno("running {}, the destination's launcher.command", command[0]);
}

std::optional<Error> reap(pid_t pid, std::string_view program) {
  int status = 0;
  while (::waitpid(pid, &status, 0) < 0 && errno == EINTR) {
  }
  if (status == 0) return std::nullopt;
  std::string how = WIFEXITED(status) ? fmt::format("exited with status {}", WEXITSTATUS(status))
                                      : fmt::format("was killed by signal {}", WTERMSIG(status));
  return fail("the launcher {} {}: run it by hand on the destination to see why", program, how)
      .error();
}

}  // namespace

std::optional<Error> Child::failure() const {
  if (end_.wait_for(0s) != std::future_status::ready) return std::nullopt;
  return end_.get();
}

Result<Child> launch(std::span<const std::string> command, std::string_view vm,
                     std::string_view source, const std::filesystem::path& vmm_socket,
                     std::span<const RegionShape> regions) {
  PF_CHECK(!command.empty());
  std::promise<Result<pid_t>> started;
  std::promise<std::optional<Error>> ended;
  std::future<Result<pid_t>> start = started.get_future();
  Child child(ended.get_future());

  // The thread owns all that it uses, and sleeps for as long as the child lives.
  std::thread([words = Strings(command.begin(), command.end()),
               environment = environment_for(vm, source, vmm_socket, regions),
               started = std::move(started), ended = std::move(ended)]() mutable {
    become_ordinary_thread();
    Result<pid_t> pid = spawn(words, std::move(environment));
    started.set_value(pid);
    ended.set_value(pid ? reap(*pid, words[0]) : pid.error());
  }).detach();

  PF_TRY(start.get());
  return child;
}

}  // namespace pageferry

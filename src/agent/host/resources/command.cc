#include "agent/host/resources/command.h"

#include <fcntl.h>
#include <sched.h>
#include <spawn.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <future>
#include <ranges>
#include <thread>
#include <vector>

#include "base/check.h"

namespace pageferry {
namespace {

namespace fs = std::filesystem;
using Strings = std::vector<std::string>;

Strings environment_with(const Strings& ours) {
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
void become_ordinary_thread(bool keeps_our_cpus) {
  cpu_set_t all;
  std::memset(&all, 0xff, sizeof all);
  if (!keeps_our_cpus) ::sched_setaffinity(0, sizeof all, &all);
  sched_param none{};
  ::sched_setscheduler(0, SCHED_OTHER, &none);
  ::setpriority(PRIO_PROCESS, 0, 0);
}

Result<pid_t> spawn(Command& command) {
  Strings environment = environment_with(command.variables);
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  for (int fd : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    posix_spawn_file_actions_addopen(&files, fd, "/dev/null", O_RDWR, 0);
  }
  if (command.errors != nullptr) {
    posix_spawn_file_actions_adddup2(&files, command.errors->get(), STDERR_FILENO);
  }
  if (command.input != nullptr) {
    posix_spawn_file_actions_adddup2(&files, command.input->get(), STDIN_FILENO);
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
  const char* program = command.program != nullptr ? command.program : command.words[0].c_str();
  int error = ::posix_spawnp(&pid, program, &files, &attributes, pointers_to(command.words).data(),
                             pointers_to(environment).data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (error == 0) return pid;
  errno = error;
  return fail_errno("running {}", command.words[0]);
}

std::optional<std::string> reap(pid_t pid) {
  int status = 0;
  while (::waitpid(pid, &status, 0) < 0 && errno == EINTR) {
  }
  if (status == 0) return std::nullopt;
  return WIFEXITED(status) ? fmt::format("exited with status {}", WEXITSTATUS(status))
                           : fmt::format("was killed by signal {}", WTERMSIG(status));
}

}  // namespace

// It looks where posix_spawnp() does.
Result<> check_program(const std::vector<std::string>& command) {
  if (command.empty()) return {};
  auto can_run = [](const fs::path& file) {
    std::error_code ignored;
    return fs::is_regular_file(file, ignored) && ::access(file.c_str(), X_OK) == 0;
  };
  const char* variable = std::getenv("PATH");
  std::string_view places = variable != nullptr ? variable : "/bin:/usr/bin";
  if (command[0].contains('/')) places = ".";
  for (auto place : std::views::split(places, ':')) {
    if (can_run(fs::path(std::string_view(place)) / command[0])) return {};
  }
  return fail("the agent cannot run {}: it is missing, or closed to its user", command[0]);
}

Result<> start_command(Command command, ExitHandler on_exit) {
  PF_CHECK(!command.words.empty());
  std::promise<Result<pid_t>> started;
  std::future<Result<pid_t>> start = started.get_future();

  // The thread sleeps for as long as the child lives.
  std::thread([command = std::move(command), started = std::move(started),
               on_exit = std::move(on_exit)]() mutable {
    become_ordinary_thread(command.keeps_our_cpus);
    Result<pid_t> pid = spawn(command);
    if (pid && command.on_start) command.on_start(*pid);
    started.set_value(pid);
    if (pid) on_exit(reap(*pid));
  }).detach();

  PF_TRY(start.get());
  return {};
}

}  // namespace pageferry

#include "agent/host/vmms/launcher.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <systemd/sd-login.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <csignal>
#include <cstdlib>
#include <sstream>

#include "agent/host/resources/command.h"
#include "base/units.h"
#include "daemon/log.h"
#include "os/link_store.h"

namespace pageferry {
namespace {

namespace fs = std::filesystem;

// Enough for a script that runs the VMM under a few wrappers that fork, such as sudo.
constexpr int kMostGenerations = 16;
constexpr std::string_view kPending = ".pending";

// Runs its arguments in the same process once it has read a line, and exits if the pipe closes
// first. So no command runs for an agent that has died before it could record the process.
constexpr const char* kGate = R"(read -r pageferry_gate && exec "$@" </dev/null)";

std::string pending_name(AttemptId attempt) { return fmt::format("{}{}", attempt.value, kPending); }

}  // namespace

Result<std::string> unit_of(pid_t process) {
  char* found = nullptr;
  if (int status = ::sd_pid_get_unit(process, &found); status < 0) {
    errno = -status;
    bool is_shortage = errno == EMFILE || errno == ENFILE || errno == ENOMEM;
    if (is_shortage) return fail_errno("asking for the unit of process {}", process);
    return "";  // It has no unit, or the host has no systemd.
  }
  std::unique_ptr<char, decltype(&std::free)> unit(found, std::free);
  return unit.get();
}

std::optional<Error> Child::failure() const {
  if (end_.wait_for(0s) != std::future_status::ready) return std::nullopt;
  return end_.get();
}

bool Child::has_succeeded() const {
  return end_.wait_for(0s) == std::future_status::ready && !end_.get();
}

Result<Child> Launcher::launch(std::string_view vm, std::string_view source,
                               std::span<const RegionShape> regions) {
  std::string shapes;
  for (auto [bytes, page_bytes] : regions) {
    shapes += fmt::format("{}{}:{}", shapes.empty() ? "" : ",", bytes, page_bytes);
  }
  if (Result<> found = check_program(command_); !found)
    return fail("{}; check the destination's launcher.command", found.error().message);
  std::vector<std::string> words{"/bin/sh", "-c", kGate, "sh"};
  words.insert(words.end(), command_.begin(), command_.end());
  int ends[2];
  if (::pipe2(ends, O_CLOEXEC) != 0) return fail_errno("making a pipe for the launcher");
  const Fd gate(ends[0]), opener(ends[1]);
  auto file = std::make_shared<fs::path>();
  // Without the record, a VMM that has no other right to its name is refused, and the VM stays.
  auto on_start = [&](pid_t process) {
    Result<Birth> birth = birth_of(process);
    Result<fs::path> recorded =
        birth ? record(vm, process, *birth) : std::unexpected(birth.error());
    if (!recorded) log::warn("cannot record a launch", {{"error", recorded.error().message}});
    *file = recorded.value_or("");
  };
  std::promise<std::optional<Error>> ended;
  Child child(ended.get_future());
  auto on_exit = [ended = std::move(ended), file, vm = std::string(vm),
                  program = command_[0]](std::optional<std::string> how) mutable {
    ::unlink(file->c_str());
    if (!how) return ended.set_value(std::nullopt);
    ended.set_value(fail("the launcher {} {}. With the packaged launcher, see `journalctl -u "
                         "pageferry-incoming@{}` on the destination",
                         program, *how, vm)
                        .error());
  };
  std::scoped_lock lock(starting_);
  forget_the_dead();
  PF_TRY(start_command(
      {.words = std::move(words),
       .variables = {fmt::format("PAGEFERRY_VM={}", vm), fmt::format("PAGEFERRY_SOURCE={}", source),
                     "PAGEFERRY_VMM_SOCKET=" + vmm_socket_.native(), "PAGEFERRY_REGIONS=" + shapes},
       .input = &gate,
       .on_start = on_start},
      std::move(on_exit)));
  if (::write(opener.get(), "\n", 1) != 1) return fail_errno("letting the launcher start");
  return child;
}

Result<bool> Launcher::has_started(pid_t process, std::string_view vm) const {
  std::scoped_lock lock(starting_);
  const pid_t asked = process;
  Birth its_birth{};
  uint64_t childs_birth = UINT64_MAX;
  for (int generation = 0; generation < kMostGenerations && process > 1; ++generation) {
    Birth birth = PF_TRY(birth_of(process));
    if (generation == 0) its_birth = birth;
    if (birth.ticks_since_boot > childs_birth) break;  // The parent's id has been used again.
    struct stat file{};
    if (::lstat(record_of(vm, process, birth).c_str(), &file) == 0) {
      if (file.st_uid != ::geteuid()) return false;
      // Its launcher may exit, and a restarted agent has to know it all the same.
      if (Result<fs::path> own = process == asked ? fs::path() : record(vm, asked, its_birth); !own)
        log::warn("cannot record a launch", {{"error", own.error().message}});
      return true;
    }
    if (errno != ENOENT) return fail_errno("looking for the launch of {}", vm);
    process = birth.parent;
    childs_birth = birth.ticks_since_boot;
  }
  return false;
}

fs::path Launcher::record_of(std::string_view vm, pid_t process, const Birth& birth) const {
  return folder() / fmt::format("{}:{}:{}", vm, process, birth.ticks_since_boot);
}

bool Launcher::has_process_for(std::string_view vm) const {
  return std::ranges::count(forget_the_dead(), vm) > 0;
}

bool Launcher::has_started_any() const {
  std::error_code error;
  return fs::exists(folder(), error);
}

void Launcher::note_pending(const Pending& launch) const {
  std::string text = fmt::format("{} {} {} {}", launch.attempt.value,
                                 launch.until.time_since_epoch().count(), launch.vm, launch.source);
  if (Result<> noted = LinkStore(folder()).put(pending_name(launch.attempt), text); !noted)
    log::warn("cannot record a launch", {{"error", noted.error().message}});
}

void Launcher::forget_pending(AttemptId attempt) const {
  std::ignore = LinkStore(folder()).remove(pending_name(attempt));
}

std::vector<Launcher::Pending> Launcher::pending() const {
  std::vector<Pending> all;
  const LinkStore links(folder());
  for (const std::string& name : links.names().value_or(std::vector<std::string>())) {
    if (!name.ends_with(kPending) || !links.is_own(name)) continue;
    const Lookup<std::string> link = links.get(name);
    if (!link.is_found()) continue;
    std::istringstream text(*link);
    Pending launch;
    Duration::rep until = 0;
    if (!(text >> launch.attempt.value >> until >> launch.vm)) continue;
    std::getline(text.ignore(), launch.source);
    launch.until = Instant(Duration(until));
    all.push_back(std::move(launch));
  }
  return all;
}

std::vector<std::string> Launcher::forget_the_dead() const {
  std::vector<std::string> living;
  std::error_code error;
  for (fs::directory_iterator entry(folder(), error), end; entry != end; entry.increment(error)) {
    std::string name = entry->path().filename();
    name.resize(std::min(name.rfind(':'), name.size()));
    pid_t process = 0;
    std::from_chars(name.data() + (name.rfind(':') + 1), name.data() + name.size(), process);
    if (process <= 0 || !name.contains(':')) continue;
    if (::kill(process, 0) != 0 && errno == ESRCH) {
      ::unlink(entry->path().c_str());
    } else {
      living.push_back(name.substr(0, name.rfind(':')));
    }
  }
  return living;
}

Result<fs::path> Launcher::record(std::string_view vm, pid_t process, const Birth& birth) const {
  fs::path file = record_of(vm, process, birth);
  if ((::mkdir(file.parent_path().c_str(), S_IRWXU) != 0 && errno != EEXIST) ||
      ::mknod(file.c_str(), S_IFREG | S_IRUSR, 0) != 0) {
    return fail_errno("making {}", file.native());
  }
  return file;
}

}  // namespace pageferry

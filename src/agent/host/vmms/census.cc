#include "agent/host/vmms/census.h"

#include <linux/capability.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <sstream>

#include "agent/host/records/state_file.h"
#include "agent/host/resources/processes.h"
#include "base/units.h"
#include "os/process.h"

namespace pageferry {
namespace {

namespace fs = std::filesystem;

constexpr const char* kUserfaultfdDevice = "/dev/userfaultfd";
// So many kinds of VMM are remembered once they have gone.
constexpr int kMostGone = 64;
constexpr uint64_t kAnyAge = UINT64_MAX;

// From /proc/PID/status.
struct Process {
  pid_t pid = 0;
  std::string name;
  std::vector<uint32_t> users;  // The real one first.
  std::vector<uint32_t> groups;
  uint64_t capabilities = 0;
  int threads = 0;
};

Result<Process> read_process(pid_t pid) {
  Process process{.pid = pid};
  std::istringstream lines(PF_TRY(read_proc(fmt::format("/proc/{}/status", pid))));
  for (std::string line, key; std::getline(lines, line);) {
    std::istringstream words(line);
    words >> key;
    std::istream_iterator<uint32_t> end;
    if (key == "Name:") process.name = line.substr(key.size() + 1);
    if (key == "Uid:") process.users.assign({words}, end);
    if (key == "Gid:" || key == "Groups:")
      process.groups.insert(process.groups.end(), {words}, end);
    if (key == "CapPrm:") words >> std::hex >> process.capabilities;
    if (key == "Threads:") words >> process.threads;
  }
  if (process.users.empty() || process.groups.empty()) return Process();
  return process;
}

// It has yet to name itself, and its locks are still on their way to it.
bool is_starting_keeper(const Process& process, const std::filesystem::path& socket) {
  if (process.name != "exe" || process.users.front() != ::getuid()) return false;
  std::string words = fmt::format("{1}{0}{2}{0}", '\0', vmm::kKeeperName, socket.native());
  return read_proc(fmt::format("/proc/{}/cmdline", process.pid)).value_or("").starts_with(words);
}

// Who may attach a VM, or can boot one while the agent is down. That takes a userfaultfd.
class VmmUsers {
 public:
  explicit VmmUsers(std::vector<uid_t> listed) : users_(std::move(listed)) {
    users_.insert(users_.end(), {0, ::geteuid()});
    std::ifstream("/proc/sys/vm/unprivileged_userfaultfd") >> is_everyone_;
    struct stat device{};
    if (::stat(kUserfaultfdDevice, &device) != 0) return;
    users_.push_back(device.st_uid);
    if ((device.st_mode & S_IWGRP) != 0) group_ = device.st_gid;
    is_everyone_ = is_everyone_ || (device.st_mode & S_IWOTH) != 0 ||
                   ::getxattr(kUserfaultfdDevice, "system.posix_acl_access", nullptr, 0) > 0;
  }

  bool have(const Process& process) const {
    return is_everyone_ ||
           std::ranges::find_first_of(process.users, users_) != process.users.end() ||
           (group_ && std::ranges::count(process.groups, *group_) > 0) || may_trace(process);
  }

 private:
  // Anyone has that in a user namespace of their own, where it does not count.
  static bool may_trace(const Process& process) {
    if ((process.capabilities & (uint64_t{1} << CAP_SYS_PTRACE)) == 0) return false;
    uint32_t inside = 0, outside = 0, count = 0;
    std::ifstream(fmt::format("/proc/{}/uid_map", process.pid)) >> inside >> outside >> count;
    return count == UINT32_MAX;
  }

  std::vector<uid_t> users_;
  std::optional<gid_t> group_;
  bool is_everyone_ = false;
};

// Threads inherit their process's name, and a stranger can choose that of a setuid program.
Result<int> count_library_threads(const Process& process) {
  if (process.threads < 2 || process.name == vmm::kPresenceThread) return 0;
  const std::vector<std::string> names = PF_TRY(thread_names_of(process.pid));
  return static_cast<int>(std::ranges::count(names, vmm::kPresenceThread));
}

bool is_alike(const v1::AdmittedVmms::Vmm& vmm, const Process& process) {
  return vmm.name() == process.name && vmm.user() == process.users.front() &&
         vmm.group() == process.groups.front();
}

bool lives(const v1::AdmittedVmms::Vmm& vmm) {
  Result<Birth> birth = birth_of(vmm.pid());
  return birth && birth->ticks_since_boot == vmm.born();
}

// False only if we may read its descriptors. A lock's line ends in "MAJOR:MINOR:INODE FIRST LAST".
bool may_hold(pid_t pid, const std::function<bool(vmm::ShownLock)>& is_sought) {
  std::string folder = fmt::format("/proc/{}/fdinfo", pid);
  Result<std::vector<int>> fds = numbers_in(folder);
  if (!fds) return true;
  // Its first thread has exited, and others may go on.
  if (fds->empty()) return read_process(pid).value_or(Process{.threads = 2}).threads > 1;
  return std::ranges::any_of(*fds, [&](int fd) {
    Result<std::string> info = read_proc(fmt::format("{}/{}", folder, fd));
    if (!info) return true;
    std::istringstream lines(*info);
    for (std::string line; std::getline(lines, line);) {
      if (!line.starts_with("lock:")) continue;
      vmm::ShownLock lock;
      std::istringstream(line.substr(line.rfind(':') + 1)) >> lock.inode >> lock.byte;
      if (is_sought(lock)) return true;
    }
    return false;
  });
}

std::vector<vmm::PresenceId> ids_of(std::span<const v1::Vm* const> attached) {
  std::vector<vmm::PresenceId> ids;
  for (const v1::Vm* vm : attached) ids.push_back(vm->presence_id());
  return ids;
}

}  // namespace

Census::Census(const Config& config)
    : config_(config),
      notes_file_(config.local.api_socket.native() + ".vmms"),
      began_(ticks_since_boot()) {
  admitted_.with([&](v1::AdmittedVmms& admitted) {
    if (!state_file::read(notes_file_, admitted)) admitted.Clear();
  });
}

Result<> Census::check_all_among(std::span<const v1::Vm> vms) { return check(vms, began_); }

Result<> Census::check_before_a_reboot(std::span<const v1::Vm> vms) { return check(vms, kAnyAge); }

Result<> Census::check(std::span<const v1::Vm> vms, uint64_t born_by) {
  std::vector<const v1::Vm*> attached;
  for (const v1::Vm& vm : vms) {
    if (vm.presence_id() != 0) attached.push_back(&vm);
  }
  bool is_in_fleet = !config_.fleet.planners.empty();
  if (is_in_fleet) note(attached);
  const std::vector<vmm::PresenceId> ids = ids_of(attached);
  auto check_at = [&](const fs::path& socket, const Result<>& unlocked) -> Result<> {
    if (unlocked || unlocked.error().kind != Error::Kind::kRefused) return unlocked;
    uint64_t unseen_until = socket == config_.local.vmm_socket ? born_by : kAnyAge;
    return check_is_a_strangers(unlocked.error(), attached, unseen_until, [&](vmm::ShownLock lock) {
      return vmm::may_be_of_another(lock, socket, ids);
    });
  };
  for (const std::string& path : former_sockets().value_or(std::vector<std::string>())) {
    if (Result<> none = check_at(path, vmm::check_none_left_at(path, ids)); !none) {
      return fail("{}, and calls {}; set local.vmm_socket back", none.error().message, path);
    }
  }
  const fs::path& socket = config_.local.vmm_socket;
  PF_TRY(check_at(socket, vmm::check_all_attached(socket, ids)));
  if (!is_in_fleet) return {};
  auto is_gone = [](const v1::Vm& vm) {
    return vm.state() == v1::Vm::STATE_GONE || vm.state() == v1::Vm::STATE_WAITING;
  };
  return check_other_sockets(attached, born_by, std::ranges::all_of(vms, is_gone));
}

// A VMM may give up its user's rights once it has attached, or fork and leave its threads behind.
void Census::note(Attached attached) {
  admitted_.with([&](v1::AdmittedVmms& admitted) {
    auto& known = *admitted.mutable_vmms();
    const int before = known.size();
    for (const v1::Vm* vm : attached) {
      auto is_it = [&](const auto& vmm) { return vmm.presence_id() == vm->presence_id(); };
      if (std::ranges::any_of(known, is_it)) continue;
      Result<Birth> birth = birth_of(vm->pid());
      Process process = read_process(vm->pid()).value_or(Process());
      if (!birth || process.pid == 0) continue;
      v1::AdmittedVmms::Vmm& vmm = *known.Add();
      vmm.set_presence_id(vm->presence_id());
      vmm.set_pid(process.pid);
      vmm.set_born(birth->ticks_since_boot);
      vmm.set_name(process.name);
      vmm.set_user(process.users.front());
      vmm.set_group(process.groups.front());
    }
    if (known.size() == before) return;
    auto gone = std::ranges::count_if(known, std::not_fn(lives));
    auto is_old = [&](const auto& vmm) { return !lives(vmm) && gone-- > kMostGone; };
    known.erase(std::remove_if(known.begin(), known.end(), is_old), known.end());
    std::ignore = state_file::write(notes_file_, admitted);
  });
}

// A reboot also ends the VMMs of a socket that nothing tells of. One in a container may share no
// directory with us. Looking for that takes long, and matters only once the host seems empty.
Result<> Census::check_other_sockets(Attached attached, uint64_t born_by, bool is_empty) {
  const fs::path root = root_of_host(config_);
  const std::vector<vmm::PresenceId> ids = ids_of(attached);
  Result<> none = vmm::check_none_below(root, ids);
  if (!none && none.error().kind != Error::Kind::kRefused) return none;
  if (!none) {
    none = check_is_a_strangers(none.error(), attached, born_by, [&](vmm::ShownLock lock) {
      return vmm::may_be_of_another_below(lock, root, ids);
    });
  }
  if (none && is_empty && root == root.root_path()) {
    pid_t suspect = PF_TRY(find_suspect(attached, {}, born_by, {}));
    if (suspect != 0) none = fail("a VMM lives that is not attached (process {})", suspect);
  }
  if (none) return {};
  return fail("{}, and calls another socket; set local.vmm_socket back", none.error().message);
}

Result<> Census::check_is_a_strangers(const Error& lock, Attached attached, uint64_t born_by,
                                      const IsSought& is_sought) {
  if (!check_sees_every_process("/")) return std::unexpected(lock);
  Result<pid_t> suspect = find_suspect(attached, admitted_.load(), born_by, is_sought);
  if (!suspect) return std::unexpected(lock);
  if (*suspect == 0) return {};
  return fail("{} (process {})", lock.message, *suspect);
}

Result<pid_t> Census::find_suspect(Attached attached, const v1::AdmittedVmms& admitted,
                                   uint64_t born_by, const IsSought& is_sought) {
  const VmmUsers users(config_.local.vmm_users);
  auto is_suspect = [&](pid_t pid) -> Result<bool> {
    Process process = PF_TRY(read_process(pid));
    if (process.pid == 0) return false;
    if (is_starting_keeper(process, config_.local.vmm_socket)) return true;
    auto sessions = std::ranges::count(attached, pid, &v1::Vm::pid);
    auto was_admitted = [&](const auto& vmm) {
      return (vmm.pid() == pid && lives(vmm)) || (users.have(process) && is_alike(vmm, process));
    };
    bool is_keeper = process.name == vmm::kKeeperName && process.users.front() == ::getuid();
    bool is_known =
        sessions == 0 && (is_keeper || std::ranges::any_of(admitted.vmms(), was_admitted));
    if (!is_known && PF_TRY(count_library_threads(process)) <= sessions) return false;
    if (is_sought && !may_hold(pid, is_sought)) return false;
    if (is_known || users.have(process)) return true;
    Result<Birth> birth = birth_of(pid);
    return !birth || birth->ticks_since_boot <= born_by;
  };
  if (pid_t last = last_suspect_; last != 0 && is_suspect(last).value_or(false)) return last;
  for (pid_t pid : PF_TRY(numbers_in("/proc"))) {
    Result<bool> found = is_suspect(pid);
    // With `hidepid`, ForeignVms holds the reboot up and says why.
    if (!found && !is_sought && !check_sees_every_process("/")) continue;
    if (PF_TRY(std::move(found))) return last_suspect_ = pid;
  }
  return 0;
}

}  // namespace pageferry

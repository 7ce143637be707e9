#include "agent/membership/foreign_vms.h"

#include <fnmatch.h>

#include <algorithm>
#include <array>
#include <sstream>

#include "daemon/printable.h"
#include "os/wait.h"
#include "vmm/presence.h"

namespace pageferry {
namespace {

namespace fs = std::filesystem;

constexpr Duration kBetweenSearches = 5s;
// One is enough to keep the host up, and a local user must not swell its reports.
constexpr size_t kMostListed = 16;
// PF_EXITING and PF_KTHREAD, as in /proc/PID/stat.
constexpr uint32_t kIsExiting = 0x4;
constexpr uint32_t kIsKernels = 0x200000;
// Before Linux 6.13, KVM's thread is the kernel's own, and its name ends in the id of its VMM.
constexpr std::string_view kKvmThreadOf = "kvm-nx-lpage-recovery-";
// KVM has no thread until a vCPU has run, nor with `nx_huge_pages=never`.
constexpr std::array kThreadsOfVmms = {
    "kvm-nx-lpage-re", "qemu-system-*", "qemu-kvm",   "kvm",         "CPU */KVM",
    "CPU */TCG",       "fc_vcpu *",     "vcpu[0-9]*", "crosvm_vcpu*"};

struct Thread {
  std::string name;  // Empty if it has gone, or is going.
  bool is_kernels = false;
};

bool is_of_a_vmm(const std::string& thread) {
  auto fits = [&](const char* form) { return ::fnmatch(form, thread.c_str(), 0) == 0; };
  return std::ranges::any_of(kThreadsOfVmms, fits);
}

Result<Thread> read_thread(const fs::path& folder) {
  std::string name = PF_TRY(read_proc(folder / "comm"));
  if (name.ends_with('\n')) name.pop_back();
  // The rest waits for a lock that a process holds throughout an exec.
  if (!is_of_a_vmm(name) && !name.starts_with(kKvmThreadOf)) return Thread{name};
  // In proc_pid_stat(5) the name is field 2, and the flags are field 9.
  constexpr int kFieldsBetween = 9 - 2 - 1;
  const std::string line = PF_TRY(read_proc(folder / "stat"));
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  std::string skipped;
  for (int i = 0; i < kFieldsBetween; ++i) fields >> skipped;
  uint32_t flags = 0;
  if (!(fields >> flags) || (flags & kIsExiting) != 0) return Thread();
  return Thread{name, (flags & kIsKernels) != 0};
}

Result<std::vector<Thread>> threads_of(const fs::path& process) {
  std::vector<Thread> threads;
  for (int id : PF_TRY(numbers_in(process / "task")))
    threads.push_back(PF_TRY(read_thread(process / "task" / std::to_string(id))));
  return threads;
}

Result<pid_t> process_of(const fs::path& thread) {
  std::istringstream lines(PF_TRY(read_proc(thread / "status")));
  pid_t process = 0;
  for (std::string line, key; std::getline(lines, line);) {
    if (line.starts_with("Tgid:")) std::istringstream(line) >> key >> process;
  }
  return process;
}

v1::Vm unmovable(const std::string& name, const std::string& obstacle) {
  v1::Vm vm;
  vm.set_name(name);
  vm.set_state(v1::Vm::STATE_RUNNING);
  vm.set_obstacle(printable(obstacle));
  return vm;
}

}  // namespace

std::vector<v1::Vm> ForeignVms::list(std::span<const v1::Vm> known, bool is_closed) {
  bool seems_drained =
      is_closed && std::ranges::count(known, v1::Vm::STATE_RUNNING, &v1::Vm::state) == 0;
  if (now() < next_search_ && !seems_drained) return {};
  Result<std::vector<pid_t>> found = search(known);
  if (!found) return {unmovable("any VM", "the agent cannot look: " + found.error().message)};
  next_search_ = found->empty() ? now() + kBetweenSearches : Instant();
  std::vector<v1::Vm> vms;
  for (pid_t vmm : *found) {
    const Thread first = read_thread(proc_ / std::to_string(vmm)).value_or(Thread());
    vms.push_back(unmovable(
        fmt::format("process {}", vmm),
        fmt::format("this {} is neither libvirt's nor uses pageferry; move or end its VM yourself",
                    first.name)));
  }
  return vms;
}

Result<std::vector<pid_t>> ForeignVms::search(std::span<const v1::Vm> known) const {
  PF_TRY(check_sight_(root_));
  std::vector<pid_t> found;
  auto is_new = [&](pid_t process) {
    return process != 0 && std::ranges::count(known, process, &v1::Vm::pid) == 0 &&
           std::ranges::count(found, process) == 0;
  };
  const std::vector<pid_t> all = PF_TRY(numbers_in(proc_));
  if (std::ranges::none_of(all, [&](pid_t one) { return is_new(one) && is_of_this_host(one); }))
    return found;
  for (pid_t process : all) {
    if (found.size() == kMostListed) break;
    Result<pid_t> vmm = is_new(process) ? vmm_shown_by(process) : 0;
    if (!vmm) return std::unexpected(vmm.error());
    if (is_new(*vmm) && is_of_this_host(*vmm) && !has_library(*vmm)) found.push_back(*vmm);
  }
  return found;
}

// That process, the one for which it works, or 0.
Result<pid_t> ForeignVms::vmm_shown_by(pid_t process) const {
  for (const Thread& thread : PF_TRY(threads_of(proc_ / std::to_string(process)))) {
    if (thread.is_kernels && thread.name.starts_with(kKvmThreadOf))
      return process_of(proc_ / thread.name.substr(kKvmThreadOf.size()));
    if (!thread.is_kernels && is_of_a_vmm(thread.name)) return process;
  }
  return 0;
}

bool ForeignVms::is_of_this_host(pid_t process) const {
  if (root_ == root_.root_path()) return true;
  std::error_code error;
  const fs::path place = fs::read_symlink(proc_ / std::to_string(process) / "cwd", error);
  return std::ranges::mismatch(root_, place).in1 == root_.end();
}

// The Census answers for those.
bool ForeignVms::has_library(pid_t vmm) const {
  const auto threads = threads_of(proc_ / std::to_string(vmm)).value_or(std::vector<Thread>());
  return std::ranges::count(threads, vmm::kPresenceThread, &Thread::name) > 0;
}

}  // namespace pageferry

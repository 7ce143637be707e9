#include "agent/authenticator.h"

#include <fnmatch.h>
#include <systemd/sd-login.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>

namespace pageferry {
namespace {

using enum Error::Kind;

// This reads the process's cgroup, which only root can change. A unit of a user's own manager
// counts as "user@UID.service".
Result<bool> is_in_unit_of(pid_t process, const std::string& vm) {
  char* found = nullptr;
  if (int status = ::sd_pid_get_unit(process, &found); status < 0) {
    errno = -status;
    bool is_shortage = errno == EMFILE || errno == ENFILE || errno == ENOMEM;
    if (is_shortage) return fail_errno("asking for the unit of process {}", process);
    return false;  // It has no unit, or the host has no systemd.
  }
  std::unique_ptr<char, decltype(&std::free)> unit(found, std::free);
  return unit.get() == fmt::format("pageferry-vm@{}.service", vm) ||
         unit.get() == fmt::format("pageferry-incoming@{}.service", vm);
}

// If it has exited, what was read under its id may have been about another process.
Result<> check_id_is_its_own(const VmmSession& vmm) {
  if (vmm.has_exited()) return fail("the VMM of {} has exited", vmm.name());
  return {};
}

Result<> check_is_qemu(const VmmSession& vmm, pid_t qemu) {
  if (qemu == 0 || vmm.pid() != qemu) {
    return fail(kRefused,
                "{} is a domain of libvirt's, and process {} is not the QEMU that holds the lock "
                "on its pid file; a wrapper has to exec QEMU",
                vmm.name(), vmm.pid());
  }
  // Without a manager it would be given the VM of that name that is not libvirt's.
  if (!vmm.is_managed()) return fail(kRefused, "{} has to leave its moves to libvirt", vmm.name());
  return check_id_is_its_own(vmm);
}

}  // namespace

Result<> Authenticator::check(const VmmSession& vmm) const {
  std::optional<pid_t> qemu = PF_TRY(domains_.qemu_of(vmm.name(), vmm.ticket()));
  if (qemu) return check_is_qemu(vmm, *qemu);
  if (is_owner(vmm.user(), vmm.name())) return {};
  return check_process(vmm);
}

// Root and our own user can read the host's key, so it is no use refusing them a name.
bool Authenticator::is_owner(uid_t user, const std::string& vm) const {
  auto is_meant = [&](const Config::Owner& owner) {
    return owner.user == user && ::fnmatch(owner.vms.c_str(), vm.c_str(), 0) == 0;
  };
  return user == 0 || user == ::geteuid() || std::ranges::any_of(config_.local.vm_owners, is_meant);
}

Result<> Authenticator::check_process(const VmmSession& vmm) const {
  // One that is outside our namespace has the id 0, which systemd takes to mean this process.
  if (vmm.pid() != 0 && (PF_TRY(is_in_unit_of(vmm.pid(), vmm.name())) ||
                         PF_TRY(launcher_.has_started(vmm.pid(), vmm.name())))) {
    return check_id_is_its_own(vmm);
  }
  return fail(
      kRefused,
      "nothing shows that process {0} is the VMM of {1}; start it by the launcher or in the "
      "unit pageferry-vm@{1} or pageferry-incoming@{1}, or add \"{1}:{2}\" to "
      "local.vm_owners",
      vmm.pid(), vmm.name(), vmm.user());
}

}  // namespace pageferry

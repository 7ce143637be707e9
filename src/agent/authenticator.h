#pragma once

#include "agent/config/config.h"
#include "agent/host/vmms/launcher.h"
#include "agent/libvirt/domains.h"
#include "core/handover/ending.h"
#include "core/handover/ledger.h"
#include "vmm/session.h"

namespace pageferry {

// Says whether a VMM may stand for the VM that it names. It goes only by what the kernel and
// libvirt say of the process that connected, and so gives the same answer after a restart. Any
// thread may use it. docs/security.md has the rule.
class Authenticator {
 public:
  // Both outlive it.
  Authenticator(const Config& config, const Launcher& launcher)
      : config_(config), launcher_(launcher), domains_(config.libvirt.run_dir) {}

  // An error of kind kRefused says that it may not. Any other says that we cannot tell.
  Result<> check(const VmmSession& vmm) const;
  // The same for a process that has yet to become a VMM, and has no manager.
  Result<> check_caller(pid_t process, uid_t user, const std::string& vm) const;
  // One that asks whether it may boot can also be about to become a domain's QEMU.
  Result<> check_asker(pid_t process, uid_t user, const vmm::MayBoot& question) const;

  // The ticket that the VMM has in that migration, which must be the same at both ends. A domain's
  // follows from the UUID that libvirtd has for it, so this may wait for libvirtd, and its QEMU has
  // no say. Any other VMM has the ticket that it presents.
  Result<Ticket> ticket_of(const VmmSession& vmm, const Record& migration) const;

  // What libvirt runs here under that name, by the UUID on its command line. It does not wait.
  // It is kSame too if was_booted_again().
  Namesake namesake_of(const std::string& vm, const Record& migration, bool only_booted) const;

  // Whether the migration's notice has the note of a boot with its own ticket or UUID.
  Result<bool> was_booted_again(const Record& migration) const;
  // Leaves such a note for a domain that has attached. Returns whether that of `move` has it now.
  bool sign_boot(const VmmSession& vmm, MigrationId move) const;
  // The same for a VM with a manager that this host has just been handed.
  Result<> sign_arrival(const VmmSession& vmm) const;

  // Whether libvirtd says that the job which moves the VMM's domain here, or away, is over. That is
  // also true of a VM that is not libvirt's. It waits for libvirtd, but not once `is_moot()`.
  Result<bool> is_job_over(const VmmSession& vmm, Role role,
                           const std::function<bool()>& is_moot) const;

 private:
  bool is_owner(uid_t user, const std::string& vm) const;

  const Config& config_;
  const Launcher& launcher_;
  const Domains domains_;
};

}  // namespace pageferry

#include "agent/authenticator.h"

#include <fnmatch.h>
#include <openssl/sha.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>

#include "agent/observing/status.h"
#include "vmm/boot_guard/move_notice.h"

namespace pageferry {
namespace {

using enum Error::Kind;

Result<bool> is_in_unit_of(pid_t process, const std::string& vm) {
  std::string unit = PF_TRY(unit_of(process));
  return unit == fmt::format("pageferry-vm@{}.service", vm) ||
         unit == fmt::format("pageferry-incoming@{}.service", vm);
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

// The id and the key are drawn at random after the VMMs have attached. So nobody can choose a UUID,
// or present a ticket, to match another domain's: each try has one chance in 2^63.
Ticket draw_ticket(const Uuid& uuid, const Record& migration) {
  struct {
    MigrationId id;
    FingerprintKey key;
    Uuid uuid;
  } input{migration.id, migration.key, uuid};
  static_assert(std::has_unique_object_representations_v<decltype(input)>);
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest;
  PF_CHECK(SHA256(reinterpret_cast<const uint8_t*>(&input), sizeof input, digest.data()) !=
           nullptr);
  uint64_t ticket = 0;
  std::memcpy(&ticket, digest.data(), sizeof ticket);
  return {ticket | 1};  // Zero would mean that it has no manager.
}

}  // namespace

Result<> Authenticator::check(const VmmSession& vmm) const {
  std::optional<Domains::Qemu> qemu = PF_TRY(domains_.qemu_of(vmm.name(), vmm.pid()));
  if (qemu) return check_is_qemu(vmm, qemu->pid);
  if (is_owner(vmm.user(), vmm.name())) return {};
  PF_TRY(check_caller(vmm.pid(), vmm.user(), vmm.name()));
  return check_id_is_its_own(vmm);
}

Result<> Authenticator::check_asker(pid_t process, uid_t user, const vmm::MayBoot& question) const {
  if (question.ticket != Ticket{}) {
    auto qemu = domains_.qemu_of(question.name, process).value_or(std::nullopt);
    if (qemu && process != 0 && qemu->pid == process) return {};
  }
  return check_caller(process, user, question.name);
}

Result<Ticket> Authenticator::ticket_of(const VmmSession& vmm, const Record& migration) const {
  std::optional<Domains::Qemu> qemu = PF_TRY(domains_.qemu_of(vmm.name(), vmm.pid()));
  if (!qemu) return vmm.ticket();
  Uuid uuid = PF_TRY(domains_.uuid_of(*qemu));
  PF_TRY(check_is_qemu(vmm, qemu->pid));
  return draw_ticket(uuid, migration);
}

Namesake Authenticator::namesake_of(const std::string& vm, const Record& migration,
                                    bool only_booted) const {
  const Result<bool> was_booted = was_booted_again(migration);
  if (!was_booted) return Namesake::kUnknown;
  if (*was_booted) return Namesake::kSame;
  Result<std::vector<Uuid>> uuids = domains_.uuids_of_live(vm, only_booted);
  auto is_same = [&](const Uuid& uuid) { return draw_ticket(uuid, migration) == migration.ticket; };
  if (!uuids) return Namesake::kUnknown;
  if (uuids->empty()) return Namesake::kNone;
  return std::ranges::any_of(*uuids, is_same) ? Namesake::kSame : Namesake::kOther;
}

Result<bool> Authenticator::was_booted_again(const Record& migration) const {
  const std::filesystem::path& socket = config_.local.vmm_socket;
  const std::string id = to_string(migration.id);
  auto is_its_own = [&](const std::string& signature) {
    std::optional<Uuid> uuid = uuid_in(signature);
    return uuid ? draw_ticket(*uuid, migration) == migration.ticket
                : signature == std::to_string(migration.ticket.value);
  };
  if (!PF_TRY(vmm::move_notice::find_boot(socket, id).known())) return false;
  return std::ranges::any_of(PF_TRY(vmm::move_notice::signatures(socket, id)), is_its_own);
}

bool Authenticator::sign_boot(const VmmSession& vmm, MigrationId move) const {
  const std::filesystem::path& socket = config_.local.vmm_socket;
  Result<std::vector<Uuid>> uuids = domains_.uuids_of_live(vmm.name(), /*only_booted=*/false);
  if (!uuids || uuids->size() != 1 || vmm.has_exited()) return false;
  const std::string uuid = to_text(uuids->front());
  if (!vmm::move_notice::note_managed_boot(socket, vmm.name(), vmm.presence_id(), uuid))
    return false;
  const auto signatures = vmm::move_notice::signatures(socket, to_string(move));
  return signatures && std::ranges::count(*signatures, uuid) > 0;
}

// libvirt's files are left alone unless a move of that name is open, which is rare.
Result<> Authenticator::sign_arrival(const VmmSession& vmm) const {
  const std::filesystem::path& socket = config_.local.vmm_socket;
  if (PF_TRY(vmm::move_notice::of_vm(socket, vmm.name())).empty()) return {};
  Result<std::vector<Uuid>> uuids = domains_.uuids_of_live(vmm.name(), /*only_booted=*/false);
  return vmm::move_notice::note_managed_boot(
      socket, vmm.name(), vmm.presence_id(),
      uuids && uuids->size() == 1 ? to_text(uuids->front()) : std::to_string(vmm.ticket().value));
}

Result<bool> Authenticator::is_job_over(const VmmSession& vmm, Role role,
                                        const std::function<bool()>& is_moot) const {
  std::optional<Domains::Qemu> qemu = PF_TRY(domains_.qemu_of(vmm.name(), vmm.pid()));
  if (!qemu) return true;
  bool has_job = PF_TRY(domains_.has_job(*qemu, is_moot));
  // A job that it tells of is not an incoming one, and may be waiting for the handover.
  return role == Role::kDestination || !has_job;
}

// Root and our own user can read the host's key, so it is no use refusing them a name.
bool Authenticator::is_owner(uid_t user, const std::string& vm) const {
  auto is_meant = [&](const Config::Owner& owner) {
    return owner.user == user && ::fnmatch(owner.vms.c_str(), vm.c_str(), 0) == 0;
  };
  return user == 0 || user == ::geteuid() || std::ranges::any_of(config_.local.vm_owners, is_meant);
}

Result<> Authenticator::check_caller(pid_t process, uid_t user, const std::string& vm) const {
  if (is_owner(user, vm)) return {};
  // One that is outside our namespace has the id 0, which systemd takes to mean this process.
  if (process != 0 &&
      (PF_TRY(is_in_unit_of(process, vm)) || PF_TRY(launcher_.has_started(process, vm))))
    return {};
  return fail(
      kRefused,
      "nothing shows that process {0} is the VMM of {1}; start it by the launcher or in the "
      "unit pageferry-vm@{1} or pageferry-incoming@{1}, or add \"{1}:{2}\" to "
      "local.vm_owners",
      process, vm, user);
}

}  // namespace pageferry

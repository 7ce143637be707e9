#include "agent/evidence/attendance.h"

#include <algorithm>
#include <thread>

#include "os/poll_until.h"
#include "vmm/boot_guard/move_notice.h"

namespace pageferry {
namespace {

// A VMM holds its lock from a moment before the agent has dealt with it.
constexpr Duration kAdmissionTime = 500ms;
// So long a VMM is waited for though it holds no lock, as one that speaks the protocol itself may
// not.
constexpr Duration kUsualReattachTime = 1s;

}  // namespace

void Attendance::note_heard(const VmmSession& vmm) {
  heard_.with([&](Heard& heard) {
    if (heard.all) return;
    heard.vmms.push_back(vmm.presence_id());
    heard.all = vmm::check_all_attached(host_.config.local.vmm_socket, heard.vmms).has_value();
  });
}

// The disk is behind the ledgers, so answers wait for the VMMs that it leads us to expect.
void Attendance::await_reattachment() {
  auto is_expected = [&](const v1::Migration& past) {
    auto is_it = [&](const auto& migration) {
      return to_string(migration->record().id) == past.id();
    };
    if (past.still_paused() && has_ended(past)) return may_return(past, heard_.load());
    return !has_ended(past) && std::ranges::none_of(roster_.under_way(), is_it) &&
           (now() < started_ + kUsualReattachTime || may_return(past, heard_.load()));
  };
  poll_until(kNever, 2ms, [&] {
    return now() >= answers_from_.load() || std::ranges::none_of(host_.history->all(), is_expected);
  });
}

// Just after a restart, a VM that is missing here would be taken for one that runs nowhere.
std::vector<v1::Vm> Attendance::vms() {
  poll_until(kNever, 2ms, [&] {
    if (now() >= std::min(answers_from_.load(), started_ + kUsualReattachTime)) return true;
    const Heard heard = heard_.load();
    return heard.all || vmm::check_all_attached(host_.config.local.vmm_socket, heard.vmms);
  });
  return host_.vms.list();
}

// The kernel knows which VMMs live. A record of an older agent does not say which was its own.
bool Attendance::may_return(const v1::Migration& past, const Heard& heard) const {
  auto still_calls = [&](const std::string& former) {
    return past.has_presence_id() ? vmm::may_be_left_at(former, past.presence_id())
                                  : !vmm::check_none_left_at(former, heard.vmms);
  };
  // A peer may call before they have been read.
  std::optional<std::vector<std::string>> sockets = census_.former_sockets();
  if (!sockets || std::ranges::any_of(*sockets, still_calls)) return true;
  if (heard.all) return false;
  const std::filesystem::path& socket = host_.config.local.vmm_socket;
  if (!past.has_presence_id()) return !vmm::check_all_attached(socket, heard.vmms);
  return std::ranges::count(heard.vmms, past.presence_id()) == 0 &&
         vmm::may_be_present(socket, past.presence_id());
}

// The locks that the quicker checks go by may be a stranger's.
bool Attendance::has_heard_all(const Heard& heard) {
  std::vector<v1::Vm> vms = host_.vms.list();
  std::erase_if(vms, [&](const v1::Vm& vm) {
    return !heard.all && std::ranges::count(heard.vmms, vm.presence_id()) == 0;
  });
  return census_.check_all_among(vms).has_value();
}

bool Attendance::has_unheard_vmm(const Heard& heard) const {
  return !heard.all && !vmm::check_all_attached(host_.config.local.vmm_socket, heard.vmms);
}

// A VMM that was started while no agent ran may have this VM. But it may as well have another, or
// be a stranger's lock, so a paused VM does not wait for it without end.
bool Attendance::awaits_unheard_vmm(const std::string& id,
                                    const std::optional<v1::Migration>& past) {
  Heard heard = heard_.load();
  Instant until = std::max(host_.reattached_by, started_ + host_.config.migration.peer_timeout);
  if (heard.all || now() >= until) return false;
  const std::filesystem::path& socket = host_.config.local.vmm_socket;
  // The move's own VMM is no boot.
  if (past && past->has_presence_id()) heard.vmms.push_back(past->presence_id());
  if (const auto own = vmm::move_notice::holder_of(socket, id); !past && own.is_found())
    heard.vmms.push_back(*own);
  return !vmm::check_all_attached(socket, heard.vmms);
}

// The disk may lack a VM's latest migration, which only its VMM can then bring.
Result<> Attendance::check_has_heard_from(const std::string& vm) {
  Heard heard = heard_.load();
  if (heard.all) return {};
  for (const v1::Vm& attached : host_.vms.list()) {
    bool has_vm =
        attached.state() == v1::Vm::STATE_RUNNING || attached.state() == v1::Vm::STATE_LEAVING;
    if (attached.name() == vm && has_vm &&
        std::ranges::count(heard.vmms, attached.presence_id()) > 0)
      return {};
  }
  for (const v1::Migration& past : host_.history->all()) {
    if (past.vm() != vm && past.has_presence_id()) heard.vmms.push_back(past.presence_id());
  }
  return vmm::check_all_attached(host_.config.local.vmm_socket, heard.vmms);
}

Result<> Attendance::await_news_of(const std::string& vm) {
  for (Instant deadline = now() + kAdmissionTime;;) {
    Result<> heard = check_has_heard_from(vm);
    if (heard) return {};
    if (now() >= std::max(deadline, answers_from_.load())) {
      if (has_heard_all(heard_.load())) return {};
      return fail(Error::Kind::kRefused,
                  "this host cannot tell the latest migration of {}, since {}; continue that VMM, "
                  "or name a migration by its id",
                  vm, heard.error().message);
    }
    std::this_thread::sleep_for(2ms);
  }
}

}  // namespace pageferry

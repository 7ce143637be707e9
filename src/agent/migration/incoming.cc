// The destination's part of a Migration: finding or launching its VMM, and taking its lanes.

#include "agent/migration/attempt_note.h"
#include "agent/migration/migration.h"
#include "agent/migration/session_vm.h"
#include "daemon/log.h"
#include "vmm/boot_guard/move_notice.h"

namespace pageferry {
namespace {

// Time for a service manager to notice an exit, and for a VMM that it did start to attach.
constexpr Duration kRelaunchDelay = 2s;

}  // namespace

Incoming::Incoming(Host& host, std::unique_ptr<LedgerFile> file, std::string vm_name, const Vm& vm,
                   Traits sources_traits)
    : Migration(host, std::move(file), std::move(vm_name)),
      sources_traits_(std::move(sources_traits)),
      driver_(host.driver, *this, vm ? take(vm) : nullptr) {
  if (!vm) host_.launches.begin_search(first_record_.attempt, vm_name_, first_record_.peer.view());
}

Incoming::~Incoming() { host_.launches.end_search(first_record_.attempt, false); }

void Incoming::remember(bool ended) {
  if (ended) host_.launches.end_search(first_record_.attempt, false);
  if (!ended) post_notice();
  if (!ended && !file_->is_inherited() && followed() != AttemptId{}) {
    if (Result<> noted = attempt_note::write(host_, first_record_.id, first_record_.attempt);
        !noted)
      log::warn("cannot note an attempt", {{"error", noted.error().message}});
  }
  Migration::remember(ended);
}

void Incoming::adopt(Greeted greeted) {
  greeted.connection->carry(observer_.notes());
  greeted.connection->age_by(host_.aging);
  note_lane(greeted.connection->stream());
  driver_.adopt({std::move(greeted.connection), std::move(greeted.hello)});
}

Result<std::unique_ptr<driver::ArrivingVm>> Incoming::claim_vm() {
  std::string_view source = first_record_.peer.view();
  PF_TRY(host_.launches.check_none_for_another(vm_name_, source));
  auto ticket_of = [&](const VmmSession& vmm) { return host_.ticket_of(vmm, first_record_); };
  Vm waiting = PF_TRY(host_.vms.find_match(vm_name_, source, file_->layout().shapes(),
                                           first_record_.ticket, ticket_of));
  Result<Traits> traits = waiting->await_traits_for(first_record_.attempt.value);
  if (!traits && VmmSession::will_describe(traits.error())) return nullptr;
  if (!traits) return std::unexpected(traits.error());
  PF_TRY(check_can_run(sources_traits_, on_this_host(*std::move(traits))));
  Vm vm = PF_TRY(host_.vms.claim_arriving(vm_name_, source, file_->layout().shapes(),
                                          first_record_.ticket, ticket_of));
  host_.launches.end_search(first_record_.attempt, true);
  return take(std::move(vm));
}

std::unique_ptr<driver::ArrivingVm> Incoming::take(Vm vm) {
  observer_.set_vmm(vm->pid());
  set_vmm(vm);
  // An earlier agent may have told it to resume.
  if (first_record_.stage >= wire::Stage::kHandedOver && !stays_at_source(first_record_.stage))
    host_.vms.set_may_run(vm, true);
  return make_arriving_vm(host_, *file_, first_record_.stage, std::move(vm), stop_waiting_);
}

void Incoming::forget_other_runs() {
  if (has_been_booted())
    vmm::move_notice::forget_boot(host_.config.local.vmm_socket, to_string(first_record_.id));
}

bool Incoming::has_launcher() const {
  return !host_.config.launcher.command.empty() && !first_record_.is_managed();
}

// Before an attempt that follows another, the agent has waited for every VMM that matters.
bool Incoming::expects_vmm() {
  return !has_launcher() && std::atomic_ref(file_->ledger().marks().source_keeps_vm) == 0 &&
         !vmm::check_all_attached(host_.config.local.vmm_socket, host_.vmms_told_of.load());
}

bool Incoming::has_spare_vmm() {
  if (has_launcher()) return true;
  auto ticket_of = [&](const VmmSession& vmm) { return host_.ticket_of(vmm, first_record_); };
  return host_.vms
      .find_match(vm_name_, first_record_.peer.view(), file_->layout().shapes(),
                  first_record_.ticket, ticket_of)
      .has_value();
}

Result<std::optional<Incoming::Launch>> Incoming::launch_vmm() {
  const Config::Launcher& launcher = host_.config.launcher;
  if (!has_launcher()) return {};
  host_.launches.note_launching(first_record_.attempt);
  host_.vms.expect(vm_name_, now() + launcher.timeout);
  auto has_predecessor = [this] {
    return std::ranges::any_of(host_.vms.list(), [&](const v1::Vm& vm) {
      // A VMM that its VM has left counts as leaving until the audit has ended.
      return vm.name() == vm_name_ &&
             (vm.state() == v1::Vm::STATE_GONE || vm.state() == v1::Vm::STATE_LEAVING);
    });
  };
  auto launch = [this] {
    Result<Child> child =
        host_.launcher.launch(vm_name_, first_record_.peer.view(), file_->layout().shapes());
    if (!child) host_.vms.note_failed_launch(vm_name_);
    return child;
  };
  struct Try {
    Child child;
    bool may_be_void;
    Instant again = kNever;
  };
  bool may_be_void = has_predecessor();
  host_.launches.note_launch(first_record_.attempt);  // First, since we may be killed in between.
  auto latest = std::make_shared<Try>(PF_TRY(launch()), may_be_void);
  // A service manager starts nothing while the VM's last VMM here is still exiting.
  auto failure = [latest, has_predecessor, launch]() -> std::optional<Error> {
    if (latest->may_be_void && !has_predecessor()) {
      latest->may_be_void = false;
      latest->again = now() + kRelaunchDelay;
    }
    if (now() < latest->again || !latest->child.has_succeeded()) return latest->child.failure();
    latest->again = kNever;
    Result<Child> child = launch();
    if (!child) return child.error();
    latest->child = *child;
    return std::nullopt;
  };
  auto noted_failure = [this, failure, due = now() + launcher.timeout] {
    std::optional<Error> failed = failure();
    if (failed) host_.vms.note_failed_launch(vm_name_);
    if (failed || now() >= due)
      host_.launches.note_failure(vm_name_, failed ? failed->message : "no VMM attached in time");
    return failed;
  };
  return Launch{launcher.timeout, noted_failure};
}

}  // namespace pageferry

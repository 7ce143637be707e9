// The source's part of a Migration: its routes and successors, its audit, and its calls.

#include <thread>

#include "agent/migration/audit.h"
#include "agent/migration/dial.h"
#include "agent/migration/farewells.h"
#include "agent/migration/migration.h"
#include "agent/migration/offer_note.h"
#include "agent/migration/paused_memory.h"
#include "agent/migration/session_vm.h"
#include "daemon/log.h"
#include "vmm/boot_guard/move_notice.h"

namespace pageferry {

Outgoing::Outgoing(Host& host, std::unique_ptr<LedgerFile> file, const Vm& vm)
    : Migration(host, std::move(file), vm->name()),
      driver_(
          host.driver, *this, vm_name_,
          make_leaving_vm(
              host, *file_, vm, keeper_, [this] { return remove_offer_note(); }, resume_timer())) {
  set_vmm(vm);
}

Result<> Outgoing::check_others_have_no_vm(std::string_view chosen) {
  PF_TRY(driver_.check_may_retry());
  return Farewells::check_others_have_no_vm(host_, record(), file_->routes(), vm_name_, chosen,
                                            driver_.left_unheard());
}

Result<> Outgoing::check_left_host_is_silent() {
  AttemptId left = driver_.left_unheard();
  return left == AttemptId{} ? Result<>()
                             : Farewells::check_is_silent(host_, record(), vm_name_, left);
}

Result<> Outgoing::reroute(const Record& to) {
  return wanted_route_.with([&](std::optional<Record>& wanted) -> Result<> {
    PF_TRY(driver_.leave_destination());
    wanted = to;
    return {};
  });
}

Result<std::unique_ptr<LedgerFile>> Outgoing::reopen(const Fd& annex) const {
  Fd copy = annex ? PF_TRY(duplicate(annex.get())) : Fd();
  return LedgerFile::open(PF_TRY(duplicate(file_->fd().get())), vm_name_, file_->layout().shapes(),
                          std::move(copy));
}

// The ledger gets the route only once the keeper that counts has the annex which vouches for it.
// That one stays until the successor's has taken its place.
Result<> Outgoing::change_route(const Record& to) {
  Record changed = record();
  changed.take_route_of(to);
  Fd annex = PF_TRY(file_->make_annex_for(vm_name_, changed));
  auto file = PF_TRY(reopen(annex));
  if (!file) return fail("its ledger is spent");
  Keeper keeper(host_.config.local.vmm_socket, *file, vmm());
  if (!keeper.has_process())
    return fail("no keeper can be started for the VM; see the agent's log");
  if (std::shared_ptr<Keeper> last = keeper_.lock()) last->retire();
  keeper.arm();
  // The host that is left has just ruled out a copy, and the next knows nothing of that attempt.
  if (to.peer.view() != record().peer.view()) file->ledger().marks().left_unheard = {};
  file->ledger().update([&](Record& record) { record.take_route_of(to); });
  // A host that it comes back to begins anew only for a source that knows of its last failure.
  for (const Record& left : file->routes()) {
    if (left.peer.view() == to.peer.view() && left.attempt != AttemptId{})
      file->ledger().marks().failed_attempt = left.attempt;
  }
  new_annex_ = std::move(annex);
  return {};
}

// It has a view of the ledger of its own, since this one may still be asked for its status.
Result<std::shared_ptr<Migration>> Outgoing::make_successor() {
  if (!driver_.begins_again()) return nullptr;
  keeping_ = {};
  announce_handover(false);
  PF_TRY(remove_offer_note());
  if (auto to = wanted_route_.with([](auto& wanted) { return std::exchange(wanted, {}); }))
    rerouting_.store(change_route(*to));
  auto file = PF_TRY(reopen(new_annex_ ? new_annex_ : file_->annex()));
  if (!file) return nullptr;
  auto next = std::make_shared<Outgoing>(host_, std::move(file), vmm());
  next->driver_.succeed(driver_);
  return next;
}

Namesake Outgoing::find_namesake(bool only_booted) {
  if (!first_record_.is_managed()) {
    const Lookup<std::string> note =
        vmm::move_notice::find_boot(host_.config.local.vmm_socket, to_string(first_record_.id));
    return note.is_found()    ? Namesake::kSame
           : note.is_absent() ? Namesake::kNone
                              : Namesake::kUnknown;
  }
  Namesake seen = host_.namesake_of(vm_name_, first_record_, only_booted);
  // The note is not signed as this VM's, so it takes an operator to say whether it was.
  if (seen == Namesake::kNone && only_booted && has_been_booted()) seen = Namesake::kOther;
  if (seen == Namesake::kNone) return seen;
  if (only_booted) announce_handover(false);  // It waits for an operator now.
  // A later agent would hand the VM over by the note, when the namesake may have gone again.
  has_namesake_ = true;
  std::ignore = offer_note::remove(host_, to_string(first_record_.id));
  return seen;
}

void Outgoing::keep_for_audit(const CleanBlocks& trusted, const Record& record) {
  if (first_record_.stage >= Stage::kPaused || keeping_.joinable()) return;
  keeping_ = std::jthread([this, &trusted, record] {
    make_punctual("audit", Precedence::kOrdinary);
    if (Result<> kept = trusted_blocks_.keep(trusted, record); !kept)
      return log(Severity::kWarning, "cannot keep the audit's blocks", kept.error().message, {});
    log::info("kept the audit's blocks", {{"id", to_string(record.id)}, {"vm", vm_name_}});
  });
}

void Outgoing::audit(const CleanBlocks& trusted, const std::function<bool()>& gives_up) {
  Marks& marks = file_->ledger().marks();
  if (marks.audit != Audit::kNone) return;  // An earlier agent has made it.
  if (keeping_.joinable()) keeping_.join();
  auto check = [&](const BlocksOf& blocks) {
    return audit_memory(file_->ledger(), vmm()->memory(), blocks, host_.hash_threads(), gives_up);
  };
  AuditResult found = first_record_.stage < Stage::kPaused
                          ? check([&](ChunkIndex chunk) { return trusted[chunk]; })
                          : trusted_blocks_.audit_inherited(record().attempt, check);
  if (found.verdict() == Audit::kUnknown && gives_up()) return;  // The next agent begins anew.
  // Another VMM may have written the file, even during the audit, so a difference proves nothing.
  // But a manager ends the VMM of a whole offer only when nothing is left to send.
  if (record().offer != wire::Offer::kWhole && PausedMemory::is_exposed(*vmm()))
    found = {.is_complete = false};
  if (!file_->intact()) found = {.is_complete = false};  // It has read as zeros.
  marks.stale_blocks = found.stale_blocks;
  marks.audit = found.verdict();
  if (found.stale_blocks == 0) return;
  log::error("VM has arrived with stale memory", {{"id", to_string(first_record_.id)},
                                                  {"vm", vm_name_},
                                                  {"stale_blocks", found.stale_blocks}});
}

bool Outgoing::has_unheard_vmm() {
  return !vmm::check_all_attached(host_.config.local.vmm_socket, host_.vmms_told_of.load());
}

// A lane that is cut in postcopy has no time for this, and the destination no use.
Result<std::string> Outgoing::traits_to_tell() {
  Vm vm = vmm();
  Stage stage = record().stage;
  if (!vm || stage >= Stage::kHandedOver) return "";
  return traits_.with([&](std::optional<std::string>& lasting) -> Result<std::string> {
    if (!lasting) lasting = PF_TRY(file_->kept_traits());
    if (lasting && stage != Stage::kPreparing) return *lasting;
    // Without a VMM nobody is left to ask, and this may be the only copy.
    Traits traits = vm->alive() ? PF_TRY(vm->await_traits_for(first_record_.id.value)) : Traits();
    traits.host_cpu = hosts_traits_.host_cpu;
    std::string text = traits.text();
    // These may change until the pause. A later attempt goes by what the VM's state says of them.
    traits.obstacle.clear();
    traits.disks.clear();
    if (!lasting) PF_TRY(file_->keep_traits(traits.text()));
    lasting = traits.text();
    return text;
  });
}

Outgoing::Dialer Outgoing::make_dialer(LaneId lane) {
  return [this, channel = lane.channel(),
          endpoint =
              std::optional<Endpoint>()]() mutable -> Result<std::unique_ptr<driver::Connection>> {
    if (!endpoint) endpoint = PF_TRY(locate_destination(host_, first_record_, channel));
    std::string traits = PF_TRY(traits_to_tell());
    auto connection = std::make_unique<Connection>(PF_TRY(dial_destination(
        host_, first_record_, channel, *endpoint, std::bind_front(&Migration::knows, this))));
    connection->introduce(std::move(traits));
    connection->carry(observer_.notes());
    connection->age_by(host_.aging);
    connection->on_handshake([this](const Stream& stream) { note_lane(stream); });
    if (channel == Channel::kUrgent) {
      connection->warm_up(WarmUp(host_.config.link.rate, host_.next_warm_up));
    }
    return connection;
  };
}

}  // namespace pageferry

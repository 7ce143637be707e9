// How a Host reads its evidence, and has core/ownership decide on it.

#include "core/ownership/answers.h"
#include "core/ownership/attempts.h"
#include "core/ownership/routing.h"
#include "core/ownership/staleness.h"
#include "sim/host.h"
#include "vmm/boot_guard/rule/rule.h"

namespace pageferry::sim {

using ownership::AttachedVmm;
using ownership::Move;

namespace {

// The call itself is not modelled.
class OneHost final : public boot_rule::OtherHosts {
 public:
  explicit OneHost(boot_rule::Answer answer) : answer_(std::move(answer)) {}

  boot_rule::Answer ask(const boot_rule::Referral& /*host*/) override { return answer_; }
  boot_rule::Answer ask_again(const boot_rule::Referral& /*host*/,
                              const std::optional<std::string>& /*circle*/) override {
    return answer_;
  }
  bool is_out_of_time() const override { return false; }

 private:
  const boot_rule::Answer answer_;
};

}  // namespace

std::vector<Record> Host::records_of(const Guest& guest) const {
  std::vector<Record> records;
  for (const Migration* migration : migrations_of(guest)) records.push_back(migration->record());
  return records;
}

ownership::VmmId Host::vmm_id(const Vmm* vmm) const {
  auto found = std::ranges::find(vmms_, vmm, [](const Vmm& one) { return &one; });
  return found == vmms_.end() ? 0 : found - vmms_.begin() + 1;
}

Move Host::move_of(Migration& migration, const Summary& summary, bool is_over) const {
  Move move = ownership::move_of(summary, migration.ledger(), is_over);
  move.vmm = vmm_id(migration.vmm());
  return move;
}

// It takes no lock, so that nothing else can happen meanwhile.
Move Host::move_of(Migration& migration) const {
  return move_of(migration, {.record = migration.record()}, /*is_over=*/false);
}

std::vector<AttachedVmm> Host::attached_vmms(const Guest& guest) const {
  using enum AttachedVmm::State;
  std::vector<AttachedVmm> attached;
  for (const Vmm& vmm : vmms_) {
    if (&vmm.guest() != &guest || !vmm.alive() || agent_->unattached.contains(&vmm)) continue;
    bool rests = vmm.ending() == PAGEFERRY_ARRIVED || vmm.ending() == PAGEFERRY_STAYED;
    bool leaves = vmm.role() == Role::kSource && !vmm.ending();
    attached.push_back({vmm_id(&vmm), rests ? kRunning : leaves ? kLeaving : kOther});
  }
  for (const Stores::Boot& boot : stores_.boots) {
    if (boot.id == id_of(guest) && boot.is_alive && boot.is_attached)
      attached.push_back({boot.vmm, kRunning});
  }
  return attached;
}

bool Host::has_unheard_vmm(ownership::VmmId apart_from) const {
  auto is_unheard = [](const Stores::Boot& boot) { return boot.is_alive && !boot.is_attached; };
  auto counts = [&](const Vmm* vmm) { return vmm->alive() && vmm_id(vmm) != apart_from; };
  return std::ranges::any_of(stores_.boots, is_unheard) ||
         std::ranges::any_of(agent_->unattached, counts);
}

ownership::Evidence Host::evidence_on(const Guest& guest) const {
  const MigrationId id = id_of(guest);
  ownership::Evidence evidence{.saved = stores_.saved(id),
                               .boot_is_noted = stores_.noted_boots.contains(id),
                               .vmms = attached_vmms(guest)};
  for (Migration* migration : migrations_of(guest))
    evidence.under_way.push_back(move_of(*migration));
  if (evidence.saved) evidence.history = {*evidence.saved};
  return evidence;
}

ownership::Verdict Host::judge(const wire::Hello& hello, const std::vector<Migration*>& running) {
  const Guest& guest = guests_[hello.id.value - 1];
  const std::string peer = peer_name(guest);
  ownership::CallEvidence evidence{.saved = stores_.saved(hello.id)};
  for (Migration* migration : running)
    evidence.under_way.push_back({migration->record(), migration->ledger().marks().failed_attempt});
  if (!is_routine(hello, peer, evidence)) {
    ownership::VmmId own = evidence.saved ? evidence.saved->vmm : 0;
    evidence.vmm_may_have_booted = now() < agent_->awaits_vmms_until && has_unheard_vmm(own);
    evidence.copy = evidence_on(guest);
    evidence.boot_was_shown =
        stores_.shown_boots.contains(hello.id) && stores_.shown_boots[hello.id];
    for (const Record& record : records_of(guest)) evidence.stages.push_back(record.stage);
    evidence.vmms = attached_vmms(guest);
    evidence.saved_vmm_may_attach = std::ranges::any_of(
        agent_->unattached, [&](const Vmm* vmm) { return vmm->alive() && vmm_id(vmm) == own; });
    evidence.any_vmm_may_attach = has_unheard_vmm();
    evidence.arrival_was_shown = stores_.shown_arrivals.contains(hello.attempt);
  }
  return ownership::route(hello, peer, /*is_welcome=*/true, evidence);
}

// As agent/boot_guard/whereabouts.cc reads it.
boot_rule::Presence Host::presence_of(const Guest& guest) const {
  const std::vector<Record> records = records_of(guest);
  const bool has_come = std::ranges::any_of(records, ownership::has_taken_vm_in);
  const bool is_moving = std::ranges::any_of(records, ownership::may_hold_copy);
  auto runs = [&](const AttachedVmm& vmm) {
    return has_come || vmm.state != AttachedVmm::State::kOther;
  };
  auto may_still_run = [&](const Vmm& vmm) {
    if (&vmm.guest() != &guest || vmm.role() != Role::kDestination || !vmm.alive() ||
        vmm.ending() || !vmm.ledger() || agent_->unattached.contains(&vmm))
      return false;
    const Stage stage = vmm.ledger()->open().stage();
    return stage >= Stage::kHandedOver && !stays_at_source(stage);
  };
  return {.has_heard_all = has_unheard_vmm() ? fail("a VMM has yet to attach") : Result<>(),
          .was_moving = is_moving,
          .runs = std::ranges::any_of(attached_vmms(guest), runs),
          .is_moving = is_moving,
          .may_still_run = std::ranges::any_of(vmms_, may_still_run)};
}

void Host::check_boot_guard() const {
  for (const Vmm& vmm : vmms_) {
    const Guest& guest = vmm.guest();
    if (guest.runner() != &vmm || vmm.role() != Role::kDestination || !vmm.alive() ||
        vmm.ending() == PAGEFERRY_DISCARDED)
      continue;
    OneHost asked(boot_rule::answer(presence_of(guest)));
    const vmm::Departure left{.address = "here", .refuses = vmm::Departure::Refuses::kUnlessDenied};
    world_.timeline.require(!boot_rule::check_departure({}, left, &asked), "one runner",
                            "VM {} runs at its destination, and its source would boot it",
                            guest.number());
  }
}

void Host::revise_refusal(Migration& migration, wire::Status& refusal) const {
  LastWord word = migration.ledger().last_word();
  if (word == LastWord::kAwaited || word == LastWord::kAbandoned)
    warn_of_later_run(move_of(migration), evidence_on(migration.guest()), refusal);
}

Result<> Host::check_is_not_stale(Migration& migration) const {
  const Move copy = move_of(migration);
  ownership::Evidence evidence = evidence_on(migration.guest());
  if (copy.role == Role::kSource) return check_may_revive(copy, evidence, {});
  auto last = stores_.last_attempts.find(copy.id);
  return check_may_take_over(
      copy, migration.record().stage,
      {.saved = evidence.saved,
       .boot_is_noted = evidence.boot_is_noted,
       .last_attempt =
           last != stores_.last_attempts.end() ? std::optional(last->second) : std::nullopt,
       .vmms = evidence.vmms,
       .listed = evidence.under_way});
}

Result<> Host::check_has_no_vm(const Guest& guest) {
  const wire::Hello query{
      .id = id_of(guest), .after = AttemptId{}, .purpose = wire::Purpose::kQuery};
  std::vector<Migration*> running = migrations_of(guest);
  ownership::Verdict verdict = judge(query, running);
  ownership::Answer answer;
  if (const auto* rejection = std::get_if<wire::Reject>(&verdict)) answer.rejection = *rejection;
  if (const auto* ending = std::get_if<wire::Status>(&verdict)) answer.status = *ending;
  if (const auto* join = std::get_if<JoinMigration>(&verdict))
    answer.status = wire::Status{.stage = running[join->index]->record().stage};
  return ownership::check_has_no_vm("the destination", answer, {});
}

void Host::remember(Migration& migration, const Summary& summary, bool ended) {
  Move news = move_of(migration, summary, ended);
  bool is_arriving = news.role == Role::kDestination;
  if (is_arriving && !ended && !migration.is_inherited() && news.followed != AttemptId{})
    stores_.last_attempts[news.id] = news.attempt;
  if (!may_save(news, stores_.saved(news.id), migration.is_inherited())) return;
  news.vm_started_since_pause = ended && is_arriving && stores_.noted_boots.contains(news.id);
  stores_.save({summary, news});
}

// The agent does this whenever a VMM has attached, or a migration has stopped.
void Host::end_stale_copies(const Guest& guest) {
  check_boot_guard();
  std::vector<Record> records = records_of(guest);
  for (Migration* migration : migrations_of(guest)) {
    const Record& record = migration->record();
    bool is_stale = record.role == Role::kSource
                        ? has_run_since(move_of(*migration), evidence_on(guest))
                        : ownership::is_superseded(record, records, stores_.saved(record.id));
    if (is_stale) migration->driver().note_namesake();
  }
}

// Only a migration whose VMM or keeper lives has a notice.
void Host::note_boot(const Guest& guest) {
  auto holds_it = [](const Vmm* vmm) {
    return vmm->ledger() && !vmm->ending() && (vmm->alive() || vmm->ledger()->open().keeper() != 0);
  };
  if (std::ranges::any_of(vmms_of(guest), holds_it)) stores_.noted_boots.insert(id_of(guest));
}

void Host::boot(Guest& guest, bool sees_notices) {
  world_.timeline.trace("VM {} is booted afresh", guest.number());
  guest.boot_afresh();
  if (sees_notices) note_boot(guest);
  Stores::Boot& boot =
      stores_.boots.emplace_back(id_of(guest), ~ownership::VmmId{0} - guest.number());
  if (agent_) attach(boot);
}

// Once an agent has seen it, it may be shut down, so that only the stores tell of it.
void Host::attach(Stores::Boot& boot) {
  world_.timeline.trace("the VMM that has booted VM {} attaches", boot.id.value - 1);
  const Guest& guest = guests_[boot.id.value - 1];
  boot.is_attached = true;
  end_stale_copies(guest);
  note_boot(guest);
  std::optional<Move> saved = stores_.saved(boot.id);
  if (!saved && stores_.shown_boots.contains(boot.id)) stores_.shown_boots[boot.id] = true;
  if (saved && is_outdated_by_boot(*saved, boot.vmm, records_of(guest)))
    stores_.amend(boot.id, [](Move& move) { move.vm_started_since_pause = true; });
  if (world_.dice.one_in(2)) boot.is_alive = false;
}

}  // namespace pageferry::sim

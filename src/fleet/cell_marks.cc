// How a host leaves service and returns to it: cordons, drains and reboots.

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>

#include "fleet/cell.h"
#include "fleet/marks.h"

namespace pageferry::fleet {
namespace {

using enum Error::Kind;

Result<> check_empty(const Host& host) {
  if (!host.migrations.empty()) {
    return fail(kRefused, "{} migrations are under way on it", host.migrations.size());
  }
  if (host.may_have_unseen_vms()) return fail(kRefused, "{}", host.facts.unaccounted());
  if (const Arrival* arrival = host.expected()) {
    return fail(kRefused, "{} may be on its way to it from {}", arrival->vm.name, arrival->from);
  }
  if (!host.is_empty()) return fail(kRefused, "it still has VMs");
  return {};
}

}  // namespace

Result<> Cell::check_known(const std::string& name) const {
  if (hosts_.contains(name) || intent_.marks().contains(name)) return {};
  if (awaits_rollout(intent_, name) || has_claim(name)) return {};
  return fail(kNotFound, "no host named {} has reported; see `pageferry hosts`", name);
}

Result<Host*> Cell::find_present(const std::string& name) {
  auto found = hosts_.find(name);
  if (found != hosts_.end() && found->second.present) return &found->second;
  return fail(kRefused, "its agent is not reporting");
}

void Cell::set_mark(const std::string& name, v1::Mark mark) {
  if (google::protobuf::util::MessageDifferencer::Equals(mark, mark_of(intent_, name))) return;
  touch();
  if (!mark.cordoned() && !is_out(mark) && mark.granted_boot().empty()) {
    intent_.mutable_marks()->erase(name);
    return;
  }
  if (auto found = hosts_.find(name); found != hosts_.end()) {
    const Host& host = found->second;
    mark.set_rack(host.facts.rack());
    if (!intent_.marks().contains(name)) {
      mark.mutable_counted()->Assign(host.ended.begin(), host.ended.end());
    }
  }
  mark.set_version(intent_.version());
  (*intent_.mutable_marks())[name] = std::move(mark);
}

Result<v1::HostStatus> Cell::cordon(const std::string& name) {
  PF_TRY(check_known(name));
  v1::Mark mark = mark_of(intent_, name);
  mark.set_cordoned(true);
  if (mark.granted_boot().empty() && awaits_rollout(intent_, name)) mark.clear_turn();
  set_mark(name, mark);
  return describe(name);
}

Result<v1::HostStatus> Cell::uncordon(const std::string& name, bool dead) {
  PF_TRY(check_known(name));
  if (dead && find_present(name)) return fail(kRefused, "{} is not dead: it is reporting", name);
  v1::Mark mark = mark_of(intent_, name);
  // A grant cannot be taken back, so its host stays out. Only a person can tell one that is gone
  // for good from one that is rebooting.
  if (is_out(mark) && !mark.granted_boot().empty()) mark.set_turn(true);
  if (dead) {
    mark.clear_turn();
    drop_claims([&](const v1::Claim& claim) { return claim.from() == name; });
    if (Host* host = find_host(name)) host->leaving.clear();
  }
  mark.clear_cordoned();
  mark.clear_drain();
  mark.clear_deadline_unix_ms();
  mark.clear_postcopy_cap();
  set_mark(name, mark);
  return describe(name);
}

Result<v1::HostStatus> Cell::drain(const v1::DrainRequest& request) {
  const std::string& name = request.host();
  PF_TRY(check_known(name));
  if (!is_within_a_year(request.deadline_s())) {
    return fail(kInvalid, "the deadline must be within a year from now");
  }
  PF_TRY(validate(request.postcopy_cap()));
  if (request.dry_run()) return rehearse_drain(*PF_TRY(find_present(name)));

  v1::Mark mark = mark_of(intent_, name);
  mark.set_cordoned(true);
  mark.set_drain(true);
  if (request.has_postcopy_cap()) *mark.mutable_postcopy_cap() = request.postcopy_cap();
  // Repeating the command must not put the deadline off.
  int64_t deadline = unix_ms() + static_cast<int64_t>(request.deadline_s() * 1e3);
  if (request.deadline_s() > 0 &&
      (mark.deadline_unix_ms() == 0 || deadline < mark.deadline_unix_ms())) {
    mark.set_deadline_unix_ms(deadline);
  }
  set_mark(name, mark);
  return describe(name);
}

bool Cell::is_to_be_emptied(const Host& host) const {
  const v1::Mark& mark = mark_of(intent_, host.name);
  bool is_paused = intent_.rollout().state() == v1::Rollout::STATE_PAUSED;
  return mark.drain() || (mark.turn() && !is_paused);
}

// FleetLock has no token, so only its age tells a request that was given up long ago. Whatever an
// earlier planner answered, it did so before the roll call was over.
Result<> Cell::check_is_fresh(Instant begun, Instant opposite) const {
  if (begun >= std::max(roll_call_ends_, opposite)) return {};
  return fail("this request may be older than another of the host's; send it again");
}

Result<uint64_t> Cell::ask_to_reboot(const std::string& name, Instant begun) {
  if (!is_deciding()) return fail("{}", doubt());
  PF_TRY(check_is_fresh(begun, gave_back_[name]));
  Host& host = *PF_TRY(find_present(name));
  v1::Mark mark = mark_of(intent_, name);
  if (has_rebooted(mark, host)) return fail(kRefused, "it has had its turn; send steady-state");
  if (!is_out(mark) && !may_reboot(mark, host)) {
    if (is_active(intent_.rollout())) return fail(kRefused, "the rollout has not given it a turn");
    auto out = std::ranges::count_if(intent_.marks(), [](auto& m) { return m.second.turn(); });
    if (out >= policy_.unplanned_reboots) {
      return fail(kRefused, "there is no rollout, and {} hosts have a turn already", out);
    }
    mark.set_turn(true);
    mark.clear_steady();
    set_mark(name, mark);
    news_.push_back(fmt::format("{} has asked for a turn, and is given it", name));
  }
  return host.ask();
}

// The answer rests on a report that was written after the question, by a host that was closed and
// had the grant on its disk.
Result<bool> Cell::grant_reboot(const std::string& name, uint64_t ticket) {
  if (!is_deciding()) return fail("{}", doubt());
  Host& host = *PF_TRY(find_present(name));
  if (host.obeyed < ticket) return false;
  PF_TRY(check_empty(host));
  v1::Mark mark = mark_of(intent_, name);
  if (may_reboot(mark, host)) {
    if (!host.granted && !host.disk_problem.empty()) {
      return fail(kRefused, "it cannot keep a grant: {}", host.disk_problem);
    }
    // Former witnesses are still needed, and this host may be one.
    bool is_kept = host.closed && keeps_grant(mark, host) && host.obeyed >= host.door_orders &&
                   mark.version() <= safe_ && intent_.witnesses().former().empty();
    if (is_kept) host.told_yes = now_;
    return is_kept;
  }

  if (!is_to_be_emptied(host)) return fail(kRefused, "the rollout is paused or was aborted");
  if (host.facts.boot_id().empty()) return fail(kRefused, "its agent reports no boot id");
  if (!host.closed) return false;
  touch();
  mark.set_grant(intent_.version());
  mark.set_granted_boot(host.facts.boot_id());
  mark.set_patches(counts_for_rollout(intent_, name));
  mark.clear_steady();
  set_mark(name, mark);
  news_.push_back(fmt::format("{} may reboot", name));
  return false;
}

Result<> Cell::handle_steady(const std::string& name, Instant begun) {
  const Host* host = find_host(name);
  PF_TRY(check_is_fresh(begun, host != nullptr ? host->told_yes : Instant()));
  gave_back_[name] = now_;
  v1::Mark mark = mark_of(intent_, name);
  if (!mark.granted_boot().empty()) {
    mark.set_steady(true);
  } else if (!awaits_rollout(intent_, name)) {
    mark.clear_turn();
  }
  set_mark(name, mark);
  return {};
}

// A host's own grant outranks an intent that has lost it.
void Cell::adopt_grants() {
  for (const auto& [name, host] : hosts_) {
    if (!host.granted || !host.present) continue;
    v1::Mark mark = mark_of(intent_, name);
    bool is_same_boot = mark.granted_boot() == host.facts.boot_id();
    if (is_same_boot && host.grant.value_or(0) <= mark.grant()) continue;
    mark.set_turn(true);
    mark.set_granted_boot(host.facts.boot_id());
    mark.set_grant(host.grant.value_or(0));
    if (!is_same_boot) mark.clear_patches();
    mark.clear_steady();
    set_mark(name, mark);
    news_.push_back(fmt::format("{} holds a grant that the intent had lost", name));
  }
}

// Reboot agents also say "steady" whenever they start, so only a new boot id proves a reboot.
void Cell::take_back_rebooted() {
  std::vector<std::string> steady;
  for (const auto& [name, mark] : intent_.marks()) {
    if (mark.steady()) steady.push_back(name);
  }
  for (const std::string& name : steady) {
    Result<Host*> host = find_present(name);
    if (!host || (*host)->granted || (*host)->obeyed < (*host)->door_orders) continue;
    v1::Mark mark = mark_of(intent_, name);
    bool rebooted = has_rebooted(mark, **host);
    if (!rebooted && awaits_rollout(intent_, name)) continue;
    if (rebooted && mark.patches()) intent_.mutable_unpatched()->erase(name);
    if (rebooted) news_.push_back(fmt::format("{} is back from its reboot", name));
    mark.clear_turn();
    mark.clear_granted_boot();
    mark.clear_grant();
    mark.clear_patches();
    mark.clear_steady();
    set_mark(name, mark);
  }
}

}  // namespace pageferry::fleet

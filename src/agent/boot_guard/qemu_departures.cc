#include "agent/boot_guard/qemu_departures.h"

#include <algorithm>
#include <utility>

#include "agent/boot_guard/question_form.h"
#include "agent/dry_run/agreement.h"
#include "agent/observing/status.h"
#include "daemon/log.h"
#include "net/endpoint.h"
#include "os/wall_clock.h"

namespace pageferry {
namespace {

using Stage = vmm::Attempt::Stage;

std::string move_of(const vmm::Attempt& attempt) { return to_string(MigrationId{attempt.id}); }

bool has_left_it_here(const vmm::Attempt& attempt, const vmm::Facts& facts) {
  if (attempt.stage == Stage::kUnknown) return facts.stopped_unix_ms == 0;
  return attempt.has_ended() && attempt.stage != Stage::kMoved;
}

}  // namespace

void QemuDepartures::handle_facts(const vmm::Facts& facts) {
  if (news_.with([&](auto& all) { return all.insert_or_assign(facts.vm, facts).second; }))
    threads_.spawn([this, vm = facts.vm] { follow(vm); });
}

void QemuDepartures::follow(const std::string& vm) {
  auto take = [&](std::map<std::string, std::optional<vmm::Facts>>& all) {
    std::optional<vmm::Facts> facts = std::exchange(all.at(vm), std::nullopt);
    if (!facts) all.erase(vm);
    return facts;
  };
  while (const std::optional<vmm::Facts> facts = news_.with(take)) {
    for (const vmm::Attempt& attempt : facts->attempts) {
      if (has_left_it_here(attempt, *facts)) host_.departures.forget_move(vm, move_of(attempt));
    }
    const Result<std::vector<Domains::Live>> all = domains_.live();
    if (!all) {
      log::warn("cannot note where the VM is", {{"vm", vm}, {"error", all.error().message}});
    } else if (auto own = std::ranges::find(*all, vm, &Domains::Live::vm); own != all->end()) {
      update(*facts, *own);
    }
  }
}

// A restarted agent hears of old attempts again, so each step goes by the record's time.
void QemuDepartures::update(const vmm::Facts& facts, const Domains::Live& domain) {
  const Lookup<Departures::Filed> record = host_.departures.find(domain.vm, domain.ticket);
  const auto left_unix_ms =
      static_cast<int64_t>(record.is_found() ? record->departure.began_unix_ms : 0);
  const vmm::Attempt* last = facts.attempts.empty() ? nullptr : &facts.attempts.back();
  if (last != nullptr && last->is_qemus && !last->destination.empty() &&
      !has_left_it_here(*last, facts) &&
      std::min(last->started_unix_ms, unix_ms()) > left_unix_ms) {
    if (!record.is_found() || record->departure.move != move_of(*last))
      note_departure(*last, domain);
  } else if (record.is_found() && facts.stopped_unix_ms == 0 &&
             domains_.has_started_since(domain, left_unix_ms)) {
    host_.departures.note_unseen_return(domain.vm, domain.ticket);
  }
}

// Whether the domain has a fence is left to the boot, which can look. A destination where no agent
// answers may have none, and would then refuse that boot for ever. So it is only a lead.
void QemuDepartures::note_departure(const vmm::Attempt& attempt, const Domains::Live& domain) {
  using enum vmm::Departure::Refuses;
  const Result<std::string> peer = find_agent_at(
      host_, question_form::question_by_nobody(domain.vm, domain.ticket), attempt.destination);
  const Result<> noted = host_.departures.note(
      domain.vm,
      {.move = move_of(attempt),
       .peer = peer ? *peer : attempt.destination,
       .address = join_host_port(attempt.destination, host_.config.link.urgent_port),
       .refuses = peer ? kUnlessFenced : kIfItRuns,
       .ticket = domain.ticket,
       .began_unix_ms = static_cast<uint64_t>(std::min(attempt.started_unix_ms, unix_ms()))},
      /*is_picked_up=*/false);
  if (!noted)
    log::warn("cannot note where the VM is", {{"vm", domain.vm}, {"error", noted.error().message}});
}

}  // namespace pageferry

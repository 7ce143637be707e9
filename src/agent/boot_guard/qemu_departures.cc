#include "agent/boot_guard/qemu_departures.h"

#include <algorithm>
#include <utility>

#include "agent/boot_guard/departure_by_qemu.h"
#include "agent/boot_guard/libvirt_peers.h"
#include "agent/observing/status.h"
#include "daemon/log.h"
#include "os/side_by_side.h"
#include "os/wall_clock.h"

namespace pageferry {
namespace {

using Stage = vmm::Attempt::Stage;

constexpr Duration kBetweenLooksForNotes = 2s;

void warn_unless(const Result<>& noted, const std::string& vm) {
  if (!noted)
    log::warn("cannot note where the VM is", {{"vm", vm}, {"error", noted.error().message}});
}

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
      warn_unless(std::unexpected(all.error()), vm);
    } else if (auto own = std::ranges::find(*all, vm, &Domains::Live::vm); own != all->end()) {
      update(*facts, *own);
    }
  }
}

// A restarted agent hears of old attempts again, so each step goes by the record's time.
void QemuDepartures::update(const vmm::Facts& facts, const Domains::Live& domain) {
  const DomainId id{domain.vm, domain.ticket.value, domain.vm == domain.domain};
  warn_unless(departure_by_qemu::record_if_unheard(host_, id), domain.vm);
  const Lookup<Departures::Filed> record = host_.departures.find(id);
  const auto left_unix_ms =
      static_cast<int64_t>(record.is_found() ? record->departure.began_unix_ms : 0);
  const vmm::Attempt* last = facts.attempts.empty() ? nullptr : &facts.attempts.back();
  if (last != nullptr && last->is_qemus && !has_left_it_here(*last, facts) &&
      std::min(last->started_unix_ms, unix_ms()) > left_unix_ms) {
    if (record.is_found() && record->departure.move == move_of(*last)) return;
    const vmm::Departure departure{.move = move_of(*last),
                                   .ticket = domain.ticket,
                                   .began_unix_ms = static_cast<uint64_t>(last->started_unix_ms)};
    const vmm::Destinations to = last->destination.empty()
                                     ? vmm::Destinations{find_libvirt_peers(), /*are_guessed=*/true}
                                     : vmm::Destinations{{last->destination}};
    warn_unless(departure_by_qemu::record(host_, domain.vm, departure, to), domain.vm);
  } else if (record.is_found() && facts.stopped_unix_ms == 0 &&
             domains_.has_started_since(domain, left_unix_ms)) {
    host_.departures.note_unseen_return(vmm::departure_record::vm_of(record->entry),
                                        record->departure.ticket);
  }
}

// Nothing tells of a new note. A boot does not wait for this, but another host's question does.
void QemuDepartures::keep_recording_unheard(const std::stop_token& stop) {
  EventFd bell;
  const std::stop_callback wake(stop, [&] { bell.ring(); });
  for (; !stop.stop_requested(); bell.wait(now() + kBetweenLooksForNotes)) {
    const Result<std::vector<vmm::UnheardDeparture>> notes = host_.departures.unheard();
    if (!notes) continue;
    run_side_by_side(notes->size(), [&](size_t index) {
      warn_unless(departure_by_qemu::record(host_, (*notes)[index]), (*notes)[index].vm);
    });
  }
}

}  // namespace pageferry

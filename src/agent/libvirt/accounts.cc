// How LibvirtControl joins the records of a move into the one account that every reader gets.

#include <algorithm>
#include <ranges>

#include "agent/libvirt/libvirt_control.h"
#include "agent/libvirt/move_times.h"
#include "os/wall_clock.h"

namespace pageferry {
namespace {

using enum Error::Kind;
using ownership::OrderVerdict;
using ownership::Vcpus;

// After a move that has failed, libvirt runs the domain again in milliseconds, if it is going to.
constexpr Duration kTimeToResume = 3s;

bool has_stayed(const v1::Migration& move) {
  return move.outcome() == v1::OUTCOME_CANCELLED || move.outcome() == v1::OUTCOME_FAILED;
}

// Whether the move has left its VM on this host.
bool has_left_it_here(const v1::Migration& move) {
  return move.role() == v1::ROLE_SOURCE ? has_stayed(move)
                                        : move.outcome() == v1::OUTCOME_COMPLETED;
}

// What orders a VM's moves. QEMU's own migration may take over from one of the agent's that began
// after libvirt's job did.
int64_t time_of(const v1::Migration& move) {
  return move.mover() == v1::MOVER_QEMU ? ended_unix_ms(move) : move.started_unix_ms();
}

}  // namespace

// The orders are read first, so that no verdict is newer than the records that it is joined with.
LibvirtControl::Accounts LibvirtControl::gather(std::string_view vm) {
  Moves moves = moves_.load();
  auto is_wanted = [&](const auto& move) { return vm.empty() || move.vm() == vm; };
  Accounts all;
  // A QEMU chooses the id of its attempt, and may have copied it. The first to have had it counts.
  std::set<std::string> ids;
  for (const OrderedMove& move : moves) ids.insert(move.id());
  for (const v1::Migration& one : agents_migrations()) {
    ids.insert(one.id());
    if (is_wanted(one))
      all.push_back({one, {.transfer = transfer_of(one)}, "", true, span_of(one)});
  }
  facts();
  for (v1::Migration& one : attempts_.all()) {
    if (!ids.insert(one.id()).second || !is_wanted(one)) continue;
    if (is_open(one)) one.set_total_s(seconds_between(one.started_unix_ms(), unix_ms()));
    all.push_back({one, {.transfer = transfer_of(one)}, "", false, span_of(one)});
  }
  for (OrderedMove& move : moves | std::views::filter(is_wanted)) {
    // It is about to be closed so, and must not hide the later move until then.
    if (auto exit = move.is_open() ? move.exit() : std::nullopt) {
      if (auto overtaken = overtaken_at(move))
        move.end(*exit, OrderVerdict::kStayed, *overtaken - 1);
    }
    Account* last = nullptr;
    auto rank = [](const Account& one) {
      return std::pair(one.is_carried && !has_stayed(one.status), time_of(one.status));
    };
    for (Account& one : all) {
      if (one.order.empty() && move.led_to(one.status) && (!last || rank(one) >= rank(*last)))
        last = &one;
    }
    // Then the command has tried again, unheard, and the try that failed stays as it was.
    if (last != nullptr && last->is_carried && has_stayed(last->status) &&
        !last->status.shut_down() && move.evidence().was_never_offered)
      last = nullptr;
    v1::Migration status = last ? move.status(&last->status, last->is_carried) : move.status();
    // Nothing else would tell the next agent of it.
    if (last == nullptr && status.outcome() == v1::OUTCOME_FAILED) attempts_.note(status);
    if (last == nullptr) last = &all.emplace_back();
    last->status = std::move(status);
    last->evidence.order = move.evidence();
    last->order = move.id();
  }
  std::ranges::stable_sort(all, {},
                           [](const Account& one) { return one.status.started_unix_ms(); });
  for (Account& one : all) add_postcopy_note(one.status);
  return all;
}

LibvirtControl::Accounts LibvirtControl::gather_with_present_state() {
  Accounts all = gather();
  const std::vector<v1::Vm> domains = domains_->list_or_recall();
  for (const v1::Vm& domain : domains) {
    if (Account* latest = latest_of(all, domain.name())) add_present_state(*latest, all, domains);
  }
  return all;
}

std::vector<v1::Migration> LibvirtControl::migrations() {
  std::vector<v1::Migration> moves;
  for (Account& one : gather_with_present_state()) {
    if (one.is_carried || !one.order.empty()) moves.push_back(std::move(one.status));
  }
  return moves;
}

std::vector<v1::Migration> LibvirtControl::attempts() {
  std::vector<v1::Migration> moves;
  facts();
  if (attempts_.all().empty()) return moves;
  for (Account& one : gather_with_present_state()) {
    if (!one.is_carried && one.order.empty()) moves.push_back(std::move(one.status));
  }
  return moves;
}

std::vector<v1::Migration> LibvirtControl::count_endings() {
  std::vector<v1::Migration> others;
  counted_.with([&](std::set<std::string>& counted) {
    const std::vector<v1::Migration> told = attempts_.all();
    const Accounts all = gather();
    std::set<std::string> ended;
    for (const Account& move : all) {
      if (move.is_carried) continue;
      if (!is_open(move.status) || move.status.mover() == v1::MOVER_QEMU)
        others.push_back(move.status);
      if (is_open(move.status)) continue;
      ended.insert(move.status.id());
      if (!counted.contains(move.status.id())) agent_.count_ending(move.status);
    }
    // One that has been counted as an order may outlast that.
    for (const v1::Migration& attempt : told) {
      auto may_hide_it = [&](const Account& move) {
        return move.status.vm() == attempt.vm() && is_open(move.status);
      };
      if (!is_open(attempt) && std::ranges::none_of(all, may_hide_it)) ended.insert(attempt.id());
    }
    counted = std::move(ended);
  });
  return others;
}

std::vector<v1::Migration> LibvirtControl::frozen() {
  Accounts all = gather_with_present_state();
  std::vector<v1::Migration> moves;
  for (const Account& move : all) {
    const v1::Migration& status = move.status;
    auto has_yet_to_start = [&] {
      if (&move != latest_of(all, status.vm())) return false;
      if (const std::optional<int64_t> stopped = stopped_unix_ms(status.vm()))
        return *stopped != 0 && *stopped <= ended_unix_ms(status);
      // Only QEMU tells when its guest has started.
      return unix_ms() < ended_unix_ms(status) + 1h / 1ms &&
             std::ranges::count(agent_.vms(), status.presence_id(), &v1::Vm::presence_id) > 0;
    };
    if (status.role() == v1::ROLE_SOURCE
            ? status.still_paused() && status.guest() == v1::GUEST_PAUSED_BY_MOVE
            : status.arrived_stopped() && has_yet_to_start())
      moves.push_back(status);
  }
  return moves;
}

// One of the agent's own that is open may hold the only copy, so only an open order comes before
// it.
LibvirtControl::Account* LibvirtControl::latest_of(Accounts& all, std::string_view vm) {
  auto is_carried = [&](const Account& one) { return one.is_carried && one.status.vm() == vm; };
  auto carried = std::find_if(all.rbegin(), all.rend(), is_carried);
  Account* latest = carried != all.rend() ? &*carried : nullptr;
  // The agent knows the order of its own, whatever the clock has done.
  if (Result<v1::Migration> own = latest != nullptr ? agent_.status(vm) : v1::Migration()) {
    for (Account& one : all) {
      if (is_carried(one) && one.status.id() == own->id() && one.status.role() == own->role())
        latest = &one;
    }
  }
  auto rank = [](const Account& one) {
    return std::tuple(is_open(one.status) && !one.order.empty(),
                      is_open(one.status) && one.is_carried, time_of(one.status));
  };
  for (Account& one : all) {
    if (!one.is_carried && one.status.vm() == vm && (!latest || rank(one) >= rank(*latest)))
      latest = &one;
  }
  return latest;
}

Result<LibvirtControl::Account> LibvirtControl::find(std::string_view id_or_vm) {
  const Result<v1::Migration> own = agent_.status(id_or_vm);
  std::string vm(own ? own->vm() : id_or_vm);
  bool is_libvirts = own && own->managed();
  // As in gather(), the first to have had an id counts.
  bool is_found = own && (own->id() == id_or_vm || own->vm() == id_or_vm);
  auto look_among = [&](const auto& moves) {
    for (const auto& move : moves) {
      if ((move.id() == id_or_vm || move.vm() == id_or_vm) && !std::exchange(is_found, true))
        vm = move.vm();
      is_libvirts |= move.vm() == vm;
    }
  };
  moves_.with(look_among);
  facts();
  if (own || own.error().kind == kNotFound) look_among(attempts_.all());

  Accounts all = is_libvirts ? gather(vm) : Accounts();
  auto is_own = [&](const Account& one) { return one.status.id() == own->id(); };
  if (own && std::ranges::none_of(all, is_own))
    all.push_back({*own, {.transfer = transfer_of(*own)}, "", true, span_of(*own)});
  auto named = std::ranges::find_if(all, [&](const Account& one) {
    return one.status.id() == id_or_vm || (!one.order.empty() && one.order == id_or_vm);
  });
  Account* meant = named != all.end() ? &*named : latest_of(all, vm);
  if (meant == nullptr) return std::unexpected(own.error());
  if (!has_left_it_here(meant->status) || meant != latest_of(all, vm)) return *meant;
  if (meant->is_carried && id_or_vm != vm) {
    Result<v1::Migration> latest = agent_.status(vm);
    if (!latest || latest->id() != meant->status.id()) return *meant;
  }
  std::vector<v1::Vm> domains;
  if (is_libvirts) domains = domains_->list_or_recall();
  add_present_state(*meant, all, domains);
  return *meant;
}

Result<v1::Migration> LibvirtControl::status(std::string_view id_or_vm) {
  v1::Migration status = PF_TRY(find(id_or_vm)).status;
  if (status.vm() == id_or_vm && status.managed()) status.set_since(news_since(status));
  return status;
}

// Beside the VM there may be a VMM that it has left, or one that waits for it.
std::optional<int64_t> LibvirtControl::stopped_unix_ms(const std::string& name) {
  for (const auto& [process, told] : facts()) {
    auto holds_no_vm = [&](const v1::Vm& vm) {
      return vm.pid() == process &&
             (vm.state() == v1::Vm::STATE_WAITING || vm.state() == v1::Vm::STATE_GONE);
    };
    if (told.vm == name && std::ranges::none_of(agent_.vms(), holds_no_vm))
      return told.stopped_unix_ms;
  }
  return std::nullopt;
}

// An ending says only which host has the VM. Whether it runs there is for its QEMU to say now.
// Under libvirt the VMM's resume leaves an offered domain paused, and libvirt may have lost track.
void LibvirtControl::add_present_state(Account& move, const Accounts& all,
                                       std::span<const v1::Vm> domains) {
  v1::Migration& status = move.status;
  if (!has_left_it_here(status)) return;
  const std::optional<int64_t> stopped = stopped_unix_ms(status.vm());
  if (stopped) status.set_guest(*stopped == 0 ? v1::GUEST_RUNNING : v1::GUEST_PAUSED);
  if (!status.managed() || status.role() != v1::ROLE_SOURCE || status.shut_down() || stopped == 0)
    return;

  ownership::Sighting& seen = move.evidence.now;
  if (move.span) seen.vcpus = vcpus_after(*move.span, stopped);
  for (const Account& earlier : all) {
    if (earlier.status.vm() == status.vm() && earlier.status.role() == v1::ROLE_SOURCE &&
        !is_open(earlier.status) && earlier.span &&
        vcpus_after(*earlier.span, stopped) == Vcpus::kStoppedByMove)
      seen.vcpus = Vcpus::kStoppedByMove;
  }
  if (auto domain = std::ranges::find(domains, status.vm(), &v1::Vm::name);
      domain != domains.end()) {
    seen.is_here = !domains_->has_started_since(*domain, status.started_unix_ms());
    if (seen.vcpus != Vcpus::kStoppedByMove) seen.state = domains_->last_state_of(*domain);
  }
  if (!fate_of(move.evidence).is_left_paused) return;
  status.set_guest(v1::GUEST_PAUSED_BY_MOVE);
  if (unix_ms() > ended_unix_ms(status) + kTimeToResume / 1ms) status.set_still_paused(true);
}

void LibvirtControl::add_postcopy_note(v1::Migration& move) {
  if (!is_in_precopy_under_a_manager(move)) return;
  move.set_postcopy_note(postcopy_orders_.note_for(move));
  if (move.postcopy_order() == v1::Migration::POSTCOPY_ORDER_PERMITTED &&
      postcopy_orders_.is_wanted(move))
    move.set_postcopy_order(v1::Migration::POSTCOPY_ORDER_DUE);
}

// The agent hears of QEMU's own migrations only at their source, and only from our emulator.
std::string LibvirtControl::news_since(const v1::Migration& move) {
  bool has_moved = move.outcome() == v1::OUTCOME_COMPLETED;
  if (!has_moved && !has_stayed(move)) return "";
  std::vector<v1::Vm> all = vms();
  auto vm = std::ranges::find(all, move.vm(), &v1::Vm::name);
  if (has_stayed(move) == (move.role() == v1::ROLE_SOURCE)) {
    if (move.shut_down()) return "";
    return vm == all.end() ? "it has stopped here, or has left by QEMU's own migration" : "";
  }
  bool is_back = vm != all.end() && vm->state() == v1::Vm::STATE_RUNNING &&
                 !vm->regions().empty() &&
                 (!vm->managed() || domains_->has_started_since(*vm, move.started_unix_ms()));
  return is_back ? "it has started here, or has come by QEMU's own migration" : "";
}

}  // namespace pageferry

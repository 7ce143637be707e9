#pragma once

#include "agent/host/host.h"
#include "agent/observing/status.h"
#include "base/vm_spec.h"
#include "net/endpoint.h"
#include "vmm/boot_guard/move_notice.h"

namespace pageferry {

// When the record of that move has to refuse a boot, by what the VMM has told of its fence.
inline vmm::Departure::Refuses judge_departure(const Host& host, const Record& move,
                                               const VmmSession& vm, bool is_picked_up) {
  using enum vmm::Departure::Refuses;
  if (const std::optional<std::string> why_none = vm.why_no_fence()) {
    if (why_none->empty()) return kUnlessFenced;
    // A manager has to be able to start its VM after a host's loss, unless that risks a disk.
    return move.is_managed() && *why_none == kNoDiskToFence ? kIfItRuns : kUnlessDenied;
  }
  // A VMM that has gone, or has only just attached again, has told nothing.
  const Lookup<vmm::Departure> left = host.departures.find(vm.name());
  if (left.is_unknown()) return kUnlessDenied;
  if (left.is_found() && left->move == to_string(move.id)) return left->refuses;
  // If it had no fence, no mark names this move, and a boot without a manager finds that out.
  return is_picked_up && !move.is_managed() ? kUnlessFenced : kUnlessDenied;
}

// A VM with a manager can do without a record that silence would overrule.
inline Result<> note_departure(Host& host, const Record& move, VmmSession& vm, bool is_picked_up) {
  const vmm::Departure departure{.move = to_string(move.id),
                                 .peer = std::string(move.peer.view()),
                                 .address = join_host_port(move.address.view(), move.urgent_port),
                                 .bytes = Layout(vm.memory().shapes()).bytes(),
                                 .refuses = judge_departure(host, move, vm, is_picked_up),
                                 .ticket = vm.ticket(),
                                 .began_unix_ms = static_cast<uint64_t>(move.started_unix_ms)};
  Result<> noted = host.departures.note(vm.name(), departure, is_picked_up);
  return move.is_managed() && !departure.needs_denial() ? Result<>() : noted;
}

// Whether a boot has left its note on that move, or that cannot be read.
inline bool may_have_been_booted(const Host& host, const std::string& move) {
  return !vmm::move_notice::find_boot(host.config.local.vmm_socket, move).is_absent();
}

// For a migration that is not under way. Its notice would refuse boots while no agent runs.
inline void take_down_notice_if_ended(const Host& host, const std::string& id) {
  const std::filesystem::path& socket = host.config.local.vmm_socket;
  const Lookup<vmm::PresenceId> holder = vmm::move_notice::holder_of(socket, id);
  // One that lives may be another attempt's, and takes it down as that ends.
  if (!holder.is_found() || vmm::may_be_present(socket, *holder)) return;
  std::optional<v1::Migration> past = host.history->find(id);
  if (past && has_ended(*past) && !awaits_last_word(*past)) vmm::move_notice::take_down(socket, id);
}

}  // namespace pageferry

#pragma once

#include "agent/host/host.h"
#include "agent/observing/status.h"
#include "net/endpoint.h"
#include "vmm/move_notice.h"

namespace pageferry {

// A manager moves its VMs unseen too, and has to be able to start them anywhere. So
// those leave only a lead, and can do without.
inline Result<> note_departure(Host& host, const Record& move, VmmSession& vm, bool is_picked_up) {
  using enum vmm::Departure::Refuses;
  // A VMM that has gone tells of no fence. If it had none, no mark names this move.
  const bool may_have_fence = vm.why_no_fence().value_or(is_picked_up ? "" : "untold").empty();
  const auto unless_managed = may_have_fence ? kUnlessFenced : kUnlessDenied;
  Result<> noted =
      host.departures.note(vm.name(),
                           {.move = to_string(move.id),
                            .peer = std::string(move.peer.view()),
                            .address = join_host_port(move.address.view(), move.urgent_port),
                            .bytes = Layout(vm.memory().shapes()).bytes(),
                            .refuses = move.is_managed() ? kIfItRuns : unless_managed,
                            .ticket = vm.ticket()},
                           is_picked_up);
  return move.is_managed() ? Result<>() : noted;
}

// For a migration that is not under way. Its notice would refuse boots while no agent runs.
inline void take_down_notice_if_ended(const Host& host, const std::string& id) {
  const std::filesystem::path& socket = host.config.local.vmm_socket;
  std::optional<vmm::PresenceId> holder = vmm::move_notice::holder_of(socket, id);
  // One that lives may be another attempt's, and takes it down as that ends.
  if (!holder || vmm::may_be_present(socket, *holder)) return;
  std::optional<v1::Migration> past = host.history->find(id);
  if (past && has_ended(*past) && !awaits_last_word(*past)) vmm::move_notice::take_down(socket, id);
}

}  // namespace pageferry

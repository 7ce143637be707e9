#include "agent/dry_run/whereabouts.h"

#include <algorithm>

#include "agent/dry_run/inquiry.h"
#include "agent/observing/status.h"
#include "core/ownership/staleness.h"
#include "net/endpoint.h"
#include "os/random.h"
#include "vmm/presence.h"

namespace pageferry {
namespace {

// The library boots its VM if it has had no answer after 10 s.
constexpr Duration kPatienceOfABoot = 3s;

Result<wire::Prospect> ask_about(const Host& host, const VmmSession& vmm,
                                 const wire::Prospect::Host& whom, Instant deadline) {
  auto [address, port] = PF_TRY(parse_host_port(whom.address.view(), 0));
  const Record route{.peer = whom.name, .address = std::string_view(address), .urgent_port = port};
  std::span shapes = vmm.memory().shapes();
  const wire::Hello hello{.id = draw_random<MigrationId>(),
                          .vm = std::string_view(vmm.name()),
                          .shapes = {shapes.begin(), shapes.end()},
                          .purpose = wire::Purpose::kDryRun};
  auto rest = [&](Instant) { return now() < deadline ? Result<>() : fail("no answer"); };
  PF_TRY(rest(now()));
  return PF_TRY(ask_destination(host, route, Channel::kUrgent, hello, rest)).prospect;
}

}  // namespace

std::optional<v1::Migration> find_departure(const Host& host, std::string_view vm,
                                            std::span<const RegionShape> shapes) {
  uint64_t bytes = 0;
  for (const RegionShape& shape : shapes) bytes += shape.bytes;
  std::vector records = host.history->of_vm(vm);
  std::erase_if(records, [&](const v1::Migration& one) { return one.memory_bytes() != bytes; });
  const std::vector moves = moves_of(vm, records);
  const ownership::Move* last = ownership::find_departure(moves);
  if (last == nullptr) return {};
  std::optional<v1::Migration> move = host.history->find(to_string(last->id));
  if (!move) return {};
  if (!move->went_to().empty()) move->set_ask_at(move->went_to());
  return move->ask_at().empty() ? std::nullopt : move;
}

bool runs_unattached(const Host& host, std::string_view vm) {
  std::vector moves = host.history->of_vm(vm);
  // After any other later move, the lock may be a keeper's.
  std::erase_if(moves, [](const v1::Migration& one) { return to_move(one).has_stayed(); });
  const auto last = std::ranges::max_element(moves, began_before);
  return last != moves.end() && last->role() == v1::ROLE_DESTINATION &&
         last->outcome() == v1::OUTCOME_COMPLETED && last->has_presence_id() &&
         last->boot_id() == host.boot_id &&
         std::ranges::count(host.vms.list(), last->presence_id(), &v1::Vm::presence_id) == 0 &&
         vmm::may_be_present(host.config.local.vmm_socket, last->presence_id());
}

Result<std::optional<std::string>> check_runs_nowhere_else(const Host& host,
                                                           const VmmSession& vmm) {
  std::optional<std::string> unknown;
  if (vmm.incoming() || vmm.gone() || vmm.is_managed() || vmm.has_brought_ledger()) return unknown;
  const std::optional move = find_departure(host, vmm.name(), vmm.memory().shapes());
  if (!move) return unknown;
  // While a VMM or a keeper is left, an open move's notice shows whether the VM was handed over.
  const bool is_open = move->went_to().empty();
  if (is_open && vmm::may_be_present(host.config.local.vmm_socket, move->presence_id()))
    return unknown;

  const Instant deadline = now() + kPatienceOfABoot;
  std::vector<wire::Prospect::Host> way{
      {std::string_view(move->peer()), std::string_view(move->ask_at())}};
  for (;;) {
    Result<wire::Prospect> there = ask_about(host, vmm, way.back(), deadline);
    if (!there) return unknown;
    if (there->runs_vm) break;
    if (there->went_to == wire::Prospect::Host{}) return std::optional(move->id());
    if (std::ranges::find(way, there->went_to) != way.end()) return unknown;
    way.push_back(there->went_to);
  }
  if (is_open && way.size() == 1) {
    return fail(Error::Kind::kRefused,
                "{0} has been handed over to {1} and runs there, so it would run twice; see "
                "`pageferry status {2}` there, and if it cannot go on, end its VMM there first",
                vmm.name(), move->peer(), move->id());
  }
  return fail(Error::Kind::kRefused,
              "{} has moved to {} and runs there, so it would run twice; stop whatever restarts "
              "it here, or give another VM another name",
              vmm.name(), way.back().name.view());
}

void forget_departure(Host& host, const std::string& id) {
  Result<> saved = host.history->amend(
      id, [](v1::Migration& move) { return !std::exchange(*move.mutable_went_to(), {}).empty(); });
  if (!saved) host.metrics.count_disk_error();
}

}  // namespace pageferry

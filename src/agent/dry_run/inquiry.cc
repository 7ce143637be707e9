#include "agent/dry_run/inquiry.h"

#include <map>

#include "agent/host/host_facts.h"
#include "agent/migration/departure_note.h"
#include "agent/migration/dial.h"
#include "agent/observing/status.h"
#include "core/ownership/staleness.h"
#include "os/random.h"
#include "vmm/presence.h"

namespace pageferry {
namespace {

constexpr Duration kPatience = 5s;
constexpr Duration kGlance = 50ms;
// The library boots its VM if it has had no answer after 10 s.
constexpr Duration kPatienceOfABoot = 3s;

Result<Inquiry> exchange(Connection& connection, const wire::Hello& hello, const Rest& rest) {
  Instant deadline = now() + kPatience;
  auto wait = [&]() -> Result<> {
    if (now() >= deadline) return fail("no answer within {}", format_duration(kPatience));
    pollfd socket = connection.stream().poll_request();
    wait_for({&socket, 1}, now() + kGlance);
    return rest(now());
  };
  while (!PF_TRY(connection.stream().handshake())) PF_TRY(wait());

  Instant asked = now();
  PF_TRY(connection.send(hello));
  const wire::Frame* answer = nullptr;
  for (;;) {
    PF_TRY(connection.flush());
    answer = PF_TRY(connection.receive());
    if (answer != nullptr) break;
    PF_TRY(wait());
  }
  if (const auto* prospect = std::get_if<wire::Prospect>(answer)) {
    return Inquiry{*prospect, now() - asked};
  }
  const auto* reject = std::get_if<wire::Reject>(answer);
  if (reject != nullptr) return fail("{}", reject->reason.view());
  return fail("its agent sent a frame that is out of place");
}

Result<Inquiry> ask(const Host& host, const Record& record, Channel channel,
                    const wire::Hello& hello, const Rest& rest) {
  Endpoint endpoint = PF_TRY(locate_destination(host, record, channel));
  Connection connection = PF_TRY(dial_destination(host, record, channel, endpoint));
  return exchange(connection, hello, rest);
}

using BytesByPageSize = std::map<uint64_t, uint64_t>;

BytesByPageSize needs_of(const wire::Hello& hello, const Settings::Lending& lending) {
  BytesByPageSize needed;
  uint64_t total = 0;
  for (auto [bytes, page_bytes] : hello.shapes) {
    needed[page_bytes] += bytes;
    total += bytes;
  }
  if (auto small = needed.find(kBlockBytes); small != needed.end()) {
    small->second -= std::min(small->second, hello.hole_bytes);
  }
  if (hello.lend_pages) needed[kBlockBytes] += lending.budget_for(total);
  return needed;
}

// A VMM that waits may have allocated or reserved its pages already. The kernel does not say whose
// a reservation is, so it is taken to be this one's.
uint64_t set_aside_for(const VmmSession& vmm, uint64_t page_bytes,
                       const std::filesystem::path& root) {
  uint64_t size = 0;
  uint64_t held = reserved_huge_pages(page_bytes, root);
  std::span shapes = vmm.memory().shapes();
  for (size_t region = 0; region < shapes.size(); ++region) {
    if (shapes[region].page_bytes != page_bytes) continue;
    size += shapes[region].bytes;
    held += vmm.memory().allocated_bytes(region);
  }
  return std::min(held, size);
}

// The move would first empty those files. The host's own memory is told in the pools.
Result<> check_room_in_files(Host& host, const VmmSession& vmm, uint64_t hole_bytes,
                             const std::filesystem::path& root) {
  hole_bytes = std::min(hole_bytes, UINT64_MAX / 2) + set_aside_for(vmm, kBlockBytes, root);
  return host.arriving_holes.with([&](const auto& arriving) {
    return vmm.memory().check_room(hole_bytes, UINT64_MAX, Host::promises_beside(vmm, arriving));
  });
}

bool runs_at_destination(const Host& host, const Record& route, const VmmSession& vmm) {
  std::span shapes = vmm.memory().shapes();
  const wire::Hello hello{.id = draw_random<MigrationId>(),
                          .vm = std::string_view(vmm.name()),
                          .shapes = {shapes.begin(), shapes.end()},
                          .purpose = wire::Purpose::kDryRun};
  auto rest = [deadline = now() + kPatienceOfABoot](Instant) {
    return now() < deadline ? Result<>() : fail("no answer");
  };
  Result<Inquiry> there = ask(host, route, Channel::kUrgent, hello, rest);
  return there && there->prospect.runs_vm;
}

// One with other memory is another VM, whatever its name.
std::optional<Record> route_of(const std::optional<v1::Migration>& move, const VmmSession& vmm) {
  if (!move || move->memory_bytes() != Layout(vmm.memory().shapes()).bytes()) return {};
  auto where = parse_host_port(move->ask_at(), 0);
  if (!where) return {};
  auto [address, port] = *where;
  return Record{.id = id_in(move->id()),
                .peer = std::string_view(move->peer()),
                .address = std::string_view(address),
                .urgent_port = port};
}

// While a VMM or a keeper is left, the move's notice shows whether the VM was handed over.
std::optional<Record> find_move_without_ledger(const Host& host, const VmmSession& vmm) {
  const std::vector moves = moves_of(vmm.name(), host.history->of_vm(vmm.name()));
  const ownership::Move* open = ownership::find_open_departure(moves);
  if (open == nullptr || vmm::may_be_present(host.config.local.vmm_socket, open->vmm)) return {};
  return route_of(host.history->find(to_string(open->id)), vmm);
}

}  // namespace

Result<Inquiry> inquire(const Host& host, const Record& record, const Vm& vm, const Rest& rest,
                        const Traits& traits) {
  std::span shapes = vm->memory().shapes();
  wire::Hello hello{.id = record.id,
                    .vm = std::string_view(vm->name()),
                    .shapes = {shapes.begin(), shapes.end()},
                    .lend_pages = record.lend_pages != 0,
                    .hole_bytes = vm->memory().hole_bytes(),
                    .ticket = vm->ticket(),
                    .traits = traits.text(),
                    .purpose = wire::Purpose::kDryRun};
  Result<Inquiry> urgent = ask(host, record, Channel::kUrgent, hello, rest);
  if (!urgent) return fail("asking on its urgent port: {}", urgent.error().message);
  Result<Inquiry> bulk = ask(host, record, Channel::kBulk, hello, rest);
  if (!bulk) return fail("asking on its bulk port: {}", bulk.error().message);
  urgent->round_trip = std::min(urgent->round_trip, bulk->round_trip);
  return urgent;
}

Result<> check_has_not_just_left(Host& host, const VmmSession& vmm) {
  if (vmm.incoming() || vmm.gone() || vmm.is_managed() || vmm.has_brought_ledger()) return {};
  if (std::optional<Record> open = find_move_without_ledger(host, vmm)) {
    if (!runs_at_destination(host, *open, vmm)) return {};
    return fail(Error::Kind::kRefused,
                "{0} has been handed over to {1} and runs there, so it would run twice; see "
                "`pageferry status {2}` there, and if it cannot go on, end its VMM there first",
                vmm.name(), open->peer.view(), to_string(open->id));
  }
  std::span shapes = vmm.memory().shapes();
  std::optional<Record> move = host.departures.find(vmm.name(), shapes);
  if (!move) move = route_of(departure_note::read(host, vmm.name()), vmm);
  if (!move) return {};
  if (!runs_at_destination(host, *move, vmm)) {
    departure_note::forget(host, vmm.name());  // Or the next agent would ask about this VMM again.
    return {};
  }
  departure_note::renew(host, vmm.name());
  host.departures.note(vmm.name(), shapes, *move);
  return fail(Error::Kind::kRefused,
              "{} has moved to {} and runs there, so it would run twice; stop whatever restarts "
              "it here, or give another VM another name",
              vmm.name(), move->peer.view());
}

Result<wire::Prospect> prospect_for(Host& host, const wire::Hello& hello, std::string_view peer,
                                    const std::filesystem::path& root) {
  Result<Vm> vmm = host.vms.find_waiting(hello.vm.view(), peer, hello.shapes, hello.ticket);
  wire::Prospect prospect{.launches = !vmm && vmm.error().kind == Error::Kind::kNotFound &&
                                      !host.config.launcher.command.empty() &&
                                      hello.ticket == Ticket{}};
  prospect.runs_vm = host.vms.runs(hello.vm.view());
  if (!vmm && !prospect.launches) prospect.obstacle = std::string_view(vmm.error().message);
  const Traits theirs = Traits::parse(hello.traits);
  Traits ours =
      vmm && !hello.traits.empty() ? PF_TRY((*vmm)->traits_for(hello.id.value)) : Traits();
  const bool lacks_lending = hello.lend_pages && ours.forbids_lending;
  Result<> can_run = check_can_run(theirs, on_this_host(std::move(ours), root));
  if (can_run && lacks_lending) can_run = fail("{}", Traits::kForbidsLending);
  if (can_run && vmm) can_run = check_room_in_files(host, **vmm, hello.hole_bytes, root);
  if (!can_run && (vmm || prospect.launches))
    prospect.obstacle = std::string_view(can_run.error().message);

  BytesByPageSize needed = needs_of(hello, host.config.lending);
  for (auto [free, page_bytes] : memory_for_vms({}, root)) {
    if (!needed.contains(page_bytes)) continue;
    if (vmm) free += set_aside_for(**vmm, page_bytes, root);
    prospect.pools.push_back({page_bytes, needed[page_bytes], free});
  }
  return prospect;
}

}  // namespace pageferry

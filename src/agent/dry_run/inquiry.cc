#include "agent/dry_run/inquiry.h"

#include <algorithm>
#include <map>

#include "agent/host/resources/host_facts.h"
#include "agent/migration/dial.h"

namespace pageferry {
namespace {

constexpr Duration kPatience = 5s;
constexpr Duration kGlance = 50ms;
constexpr size_t kProbes = 8;
constexpr Duration kTimeForProbes = 2s;

std::unexpected<Error> fail_as_out_of_place() {
  return fail("its agent sent a frame that is out of place");
}

struct TimedReply {
  Reply reply;
  Duration round_trip{};
  Duration kernels_round_trip{};
};

Result<TimedReply> exchange(const Host& host, const Record& record, Channel channel,
                            const wire::Hello& hello, const Rest& rest) {
  Endpoint endpoint = PF_TRY(locate_destination(host, record, channel));
  Connection connection = PF_TRY(dial_destination(host, record, channel, endpoint));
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
  auto time = [&]<typename Frame>(const Frame& frame) -> Result<TimedReply> {
    if constexpr (std::is_constructible_v<Reply, Frame>)
      return TimedReply{frame, now() - asked, connection.stream().tcp_state().shortest_round_trip};
    return fail_as_out_of_place();
  };
  return std::visit(time, *answer);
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
  return host.promised_room.check_files(vmm, hole_bytes);
}

}  // namespace

// Even the quickest answer may have been held up by twice as much as the answers differ. The
// slowest is left out, since a quiet host has such moments too.
Duration round_trip_of_path(std::vector<Duration> answers, Duration kernels) {
  std::ranges::sort(answers);
  if (answers.size() > 2) answers.pop_back();
  const Duration quickest = answers.front();
  return std::clamp(quickest - 2 * (answers.back() - quickest), std::min(kernels, quickest),
                    quickest);
}

Result<Reply> ask_for_reply(const Host& host, const Record& record, Channel channel,
                            const wire::Hello& hello, const Rest& rest) {
  return PF_TRY(exchange(host, record, channel, hello, rest)).reply;
}

Result<Inquiry> ask(const Host& host, const Record& record, Channel channel,
                    const wire::Hello& hello, const Rest& rest) {
  const auto [reply, round_trip, kernels_round_trip] =
      PF_TRY(exchange(host, record, channel, hello, rest));
  if (const auto* prospect = std::get_if<wire::Prospect>(&reply))
    return Inquiry{*prospect, round_trip, kernels_round_trip};
  const auto* reject = std::get_if<wire::Reject>(&reply);
  if (reject == nullptr) return fail_as_out_of_place();
  return fail(reject->for_good ? Error::Kind::kRefused : Error::Kind::kPending, "{}",
              reject->reason.view());
}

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
  std::vector answers{urgent->round_trip, bulk->round_trip};
  for (const Instant end = now() + kTimeForProbes; answers.size() < kProbes && now() < end;) {
    const Result<Inquiry> probe = ask(host, record, Channel::kUrgent, hello, rest);
    if (!probe) break;
    answers.push_back(probe->round_trip);
  }
  urgent->round_trip = round_trip_of_path(std::move(answers), urgent->kernels_round_trip);
  return urgent;
}

Result<wire::Prospect> prospect_for(Host& host, const wire::Hello& hello, std::string_view peer,
                                    const std::filesystem::path& root) {
  Result<Vm> vmm = host.vms.find_waiting(hello.vm.view(), peer, hello.shapes, hello.ticket);
  // A manager starts the VMM itself. An agent of version 9 would take that for leave to begin.
  const bool would_be_started = hello.ticket == Ticket{}
                                    ? !host.config.launcher.command.empty()
                                    : hello.version >= wire::kVersionOfMoveKeys;
  wire::Prospect prospect{.launches = !vmm && vmm.error().kind == Error::Kind::kNotFound &&
                                      would_be_started};
  if (!vmm && !prospect.launches) prospect.obstacle = std::string_view(vmm.error().message);
  const Traits theirs = Traits::parse(hello.traits);
  const bool needs_traits = !hello.traits.empty() || hello.lend_pages;
  Traits ours = vmm && needs_traits ? PF_TRY((*vmm)->traits_for(hello.id.value)) : Traits();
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

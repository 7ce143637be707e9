#include "agent/boot_guard/departure_by_qemu.h"

#include <algorithm>

#include "agent/boot_guard/question_form.h"
#include "agent/dry_run/agreement.h"
#include "net/endpoint.h"
#include "os/side_by_side.h"
#include "os/wall_clock.h"

namespace pageferry::departure_by_qemu {
namespace {

constexpr Duration kPatienceForAnswer = 2s;
constexpr size_t kMostAddresses = 32;

struct Candidate {
  // The likeliest destination first.
  enum class Says : uint8_t { kItRuns, kItMayHaveIt, kNothing, kItIsNotThere };

  std::string address;
  std::string peer;  // The name under which its agent has answered, or else the address.
  Says says = Says::kNothing;
};

Candidate::Says ask_if_it_has(const Host& host, const Candidate& candidate,
                              const wire::Hello& question) {
  using enum boot_rule::Answer::Kind;
  const Record route{.peer = std::string_view(candidate.peer),
                     .address = std::string_view(candidate.address),
                     .urgent_port = host.config.link.urgent_port};
  auto rest = [deadline = now() + kPatienceForAnswer](Instant) {
    return now() < deadline ? Result<>() : fail("no answer");
  };
  const auto said =
      question_form::answer_in(ask_for_reply(host, route, Channel::kUrgent, question, rest)).kind;
  if (said == kNotHere) return Candidate::Says::kItIsNotThere;
  return said == kRuns ? Candidate::Says::kItRuns : Candidate::Says::kItMayHaveIt;
}

Candidate find_destination(const Host& host, const std::string& vm, Ticket ticket,
                           const vmm::Destinations& destinations) {
  const std::vector<std::string>& addresses = destinations.addresses;
  std::vector<Candidate> all(std::min(addresses.size(), kMostAddresses));
  run_side_by_side(all.size(), [&](size_t index) {
    const wire::Hello question = question_form::question_by_nobody(vm, ticket);
    const Result<std::string> peer = find_agent_at(host, question, addresses[index]);
    Candidate& one = all[index] = {addresses[index], peer.value_or(addresses[index])};
    if (!peer) return;
    one.says =
        destinations.are_guessed ? ask_if_it_has(host, one, question) : Candidate::Says::kItRuns;
  });
  return std::ranges::min(all, {}, &Candidate::says);
}

}  // namespace

// Whether the domain has a fence is left to the boot, which can look. A destination where no agent
// answers may have none, and would then refuse that boot for ever. So it is only a lead.
Result<> record(Host& host, const std::string& vm, vmm::Departure departure,
                const vmm::Destinations& destinations) {
  using enum vmm::Departure::Refuses;
  if (destinations.addresses.empty()) return {};
  const Candidate destination = find_destination(host, vm, departure.ticket, destinations);
  if (host.is_stopping) return fail("the agent is stopping");
  departure.peer = destination.peer;
  departure.address = join_host_port(destination.address, host.config.link.urgent_port);
  departure.refuses = destination.says == Candidate::Says::kItRuns ? kUnlessFenced : kIfItRuns;
  departure.began_unix_ms = std::min<uint64_t>(departure.began_unix_ms, unix_ms());
  return host.departures.note(vm, std::move(departure), /*is_picked_up=*/false);
}

// The note goes last, so that a reader who looks for it first always finds one of the two.
Result<> record(Host& host, const vmm::UnheardDeparture& note) {
  const std::optional<Departures::Filed> known =
      PF_TRY(host.departures.find(note.domain()).known());
  // The hook sees connections at any port, so its guesses are better than the agent's.
  const bool is_a_guess =
      known && known->departure.move == note.departure.move && known->departure.is_lead();
  if (!known || is_a_guess || known->departure.began_unix_ms < note.departure.began_unix_ms)
    PF_TRY(record(host, note.vm, note.departure, note.destinations));
  return host.departures.forget(note);
}

Result<> record_if_unheard(Host& host, DomainId domain) {
  const auto note = PF_TRY(host.departures.find_unheard(domain).known());
  return note ? record(host, *note) : Result<>();
}

}  // namespace pageferry::departure_by_qemu

#include "agent/whereabouts.h"

#include <algorithm>
#include <span>
#include <sstream>
#include <thread>
#include <vector>

#include "agent/dry_run/inquiry.h"
#include "agent/observing/status.h"
#include "core/ownership/staleness.h"
#include "net/endpoint.h"
#include "os/random.h"

namespace pageferry::whereabouts {
namespace {

using enum Finding::Kind;
using vmm::Departure;

constexpr Duration kPatienceForAHost = 3s;
// The library waits 10 s for its agent.
constexpr Duration kPatienceForAll = 8s;
constexpr Duration kBetweenQuestions = 100ms;

// No frame has a field for the next host, so a Reject's reason has it behind one of these words.
constexpr std::string_view kReferral = "sent-on";
constexpr std::string_view kLead = "may-be-on";
// Nor for the asking host's address, which the traits have behind the first of these. The second
// comes ahead of it, and names the move whose record closes a circle.
constexpr std::string_view kAsker = "=asker=";
constexpr std::string_view kCircle = "=circle=";

wire::Reject referral_to(const Departure& next) {
  std::string text = fmt::format("{} {} #{} {}", next.is_lead() ? kLead : kReferral, next.address,
                                 next.move, next.peer);
  return {true, std::string_view(text)};
}

std::optional<Departure> referral_in(const Error& rejection) {
  Departure next;
  std::string word;
  std::istringstream words(rejection.message);
  words >> word >> next.address >> next.move >> std::ws;
  if ((word != kReferral && word != kLead) || !std::getline(words, next.peer)) return {};
  if (word == kLead) next.refuses = Departure::Refuses::kIfItRuns;
  return next;
}

wire::Reject not_yet(std::string_view why) { return {false, why}; }

// It may lack the host, which is then reached at the name in its certificate.
std::string own_address(const Config& config) {
  const std::string& listen = config.link.listen;
  const bool is_any = listen == "0.0.0.0" || listen == "::";
  const std::string& host = is_any || !config.fleet.address.empty() ? config.fleet.address : listen;
  return fmt::format("{}{} {}", kAsker, config.link.urgent_port, host);
}

std::string circle_at(std::string_view move) { return fmt::format("{}{}\n", kCircle, move); }

// Whoever follows the VM here later is sent on to the asker. `next` is this host's record, which
// gives way only if it leads round in a circle, and is not firm: nothing proves the asker's claim.
void note_asker(Host& host, const wire::Hello& question, const std::string& peer,
                const std::optional<Departure>& next) {
  const std::string vm(question.vm.view());
  const std::string head = fmt::format("{}{}", next ? circle_at('#' + next->move) : "", kAsker);
  if (!question.traits.starts_with(head) || (next && next->is_firm())) return;
  uint16_t port = 0;
  std::string name = peer;
  std::istringstream(question.traits.substr(head.size(), kMaxHostBytes)) >> port >> name;
  const std::string address = join_host_port(name, port);
  if (!parse_host_port(address, 0)) return;
  if (next) return host.departures.redirect(vm, next->move, peer, address);
  if (host.history->of_vm(vm).empty()) return;
  host.departures.note_lead(vm, {.move = to_string(question.id),
                                 .peer = peer,
                                 .address = address,
                                 .refuses = Departure::Refuses::kIfItRuns,
                                 .ticket = question.ticket});
}

// A domain of that name with another UUID is another VM.
bool runs_a_namesake(Host& host, const std::string& vm, Ticket ticket) {
  if (ticket == Ticket{}) return false;
  const Result<Vm> running = host.vms.find_running(vm);
  return running && (*running)->ticket() != ticket;
}

Result<bool> ask_once(const Host& host, const std::string& vm, const Departure& to,
                      Instant deadline, const std::string& circle = "") {
  auto [address, port] = PF_TRY(parse_host_port(to.address, 0));
  const Record route{
      .peer = std::string_view(to.peer), .address = std::string_view(address), .urgent_port = port};
  const wire::Hello hello{.id = draw_random<MigrationId>(),
                          .epoch = wire::kLastEpoch,
                          .vm = std::string_view(vm),
                          .shapes = {{kBlockBytes, kBlockBytes}},
                          .ticket = to.ticket,
                          .traits = circle + own_address(host.config),
                          .purpose = wire::Purpose::kDryRun};
  auto rest = [&](Instant) { return now() < deadline ? Result<>() : fail("no answer"); };
  return PF_TRY(ask(host, route, Channel::kUrgent, hello, rest)).prospect.runs_vm;
}

// A refusal is for good, so it does not rest on an agent that is just restarting.
Result<bool> ask_until(const Host& host, const std::string& vm, const Departure& to,
                       Instant deadline) {
  for (;; std::this_thread::sleep_for(kBetweenQuestions)) {
    Result<bool> runs = ask_once(host, vm, to, deadline);
    if (runs || runs.error().kind == Error::Kind::kRefused || host.is_stopping ||
        now() + 5 * kBetweenQuestions >= deadline)
      return runs;
  }
}

struct Hop {
  Departure asked;
  Departure referral;
};

// Has the first other host on the circle that is willing turn its record to this host.
void open_circle(const Host& host, const std::string& vm, std::span<const Hop> circle,
                 const Departure& own, Instant deadline) {
  for (const auto& [asked, referral] : circle) {
    if (referral.move == '#' + own.move) continue;
    std::ignore = ask_once(host, vm, asked, deadline, circle_at(referral.move));
    const Result<bool> again = ask_once(host, vm, asked, deadline);
    if (again || referral_in(again.error()) != referral) return;
  }
}

// Its VMM need not live for that.
bool may_hold_copy(const Record& move) {
  return !has_ended(move.stage) && (move.role == Role::kSource || move.stage >= Stage::kPaused);
}

bool has_move(Roster& roster, const std::string& vm, bool (*is_such)(const Record&)) {
  return std::ranges::any_of(roster.under_way(), [&](const auto& migration) {
    return migration->vm_name() == vm && is_such(migration->record());
  });
}

// It may still call a socket that the agent had before.
bool has_unheard_vmm(Host& host, Attendance& attendance, const std::string& vm) {
  const Attendance::Heard heard = attendance.heard();
  return std::ranges::any_of(host.history->of_vm(vm), [&](const v1::Migration& past) {
    return past.role() == v1::ROLE_DESTINATION && past.has_presence_id() &&
           attendance.may_return(past, heard);
  });
}

}  // namespace

Finding search(const Host& host, const std::string& vm, const Departure& departure) {
  const Instant last_deadline = now() + kPatienceForAll;
  std::vector<Hop> way;
  bool follows_a_lead = false;
  for (Departure to = departure;;) {
    const Instant deadline = std::min(now() + kPatienceForAHost, last_deadline);
    Result<bool> runs = ask_until(host, vm, to, deadline);
    if (runs && !*runs) return {kNowhere};
    if (runs) return {kRuns, fmt::format("has moved to {} and runs there", to.peer)};
    std::optional<Departure> next = referral_in(runs.error());
    const bool is_dead_end = !next || now() >= last_deadline;
    if (is_dead_end && follows_a_lead) return {kNowhere};
    if (is_dead_end)
      return {kUnknown, fmt::format("was sent to {}, which has not ruled that out: {}", to.peer,
                                    runs.error().message)};
    // A VM that has come round, or was lost on its way back, leaves a circle. No host on that has
    // said no, and so none has noted the asker.
    if (auto first = std::ranges::find(way, *next, &Hop::referral); first != way.end()) {
      open_circle(host, vm, {first, way.end()}, departure, deadline);
      return {kNowhere};
    }
    way.push_back({to, *next});
    follows_a_lead |= !next->needs_denial();
    to = *next;
    to.ticket = departure.ticket;
  }
}

bool is_question(const wire::Hello& hello) {
  return hello.purpose == wire::Purpose::kDryRun && hello.epoch == wire::kLastEpoch;
}

// A VM goes from an arrival to a VMM, to a move away, and to the record alone. Both of these look
// in that order, and so find it in one place at least.
bool runs_here(Host& host, Roster& roster, const std::string& vm) {
  bool has_come = has_move(roster, vm, ownership::has_taken_vm_in);
  return host.vms.runs(vm, /*or_receives=*/has_come);
}

wire::Frame answer(Host& host, Roster& roster, Attendance& attendance, const wire::Hello& question,
                   const std::string& peer) {
  const std::string vm(question.vm.view());
  const Result<> heard = attendance.check_has_heard_from(vm);
  const bool may_be_unheard = has_unheard_vmm(host, attendance, vm);
  const bool was_coming = has_move(roster, vm, may_hold_copy);
  if (runs_here(host, roster, vm) && !runs_a_namesake(host, vm, question.ticket))
    return wire::Prospect{.runs_vm = true};
  if (!heard) return not_yet(heard.error().message);
  if (may_be_unheard) return not_yet("a VMM that has had it lives there, and is not attached");
  if (was_coming || has_move(roster, vm, may_hold_copy))
    return not_yet("a move of it is open there");
  Result<std::optional<Departure>> left = host.departures.find(vm);
  if (!left) return not_yet(left.error().message);
  const std::optional<Departure>& next = *left;
  note_asker(host, question, peer, next);
  if (!next) return wire::Prospect{};
  if (next->address.empty())
    return wire::Reject{true, std::string_view("it does not know where it is")};
  return referral_to(*next);
}

}  // namespace pageferry::whereabouts

#include "agent/boot_guard/whereabouts.h"

#include <algorithm>
#include <thread>

#include "agent/boot_guard/question_form.h"
#include "agent/dry_run/inquiry.h"
#include "agent/observing/status.h"
#include "base/domain_ticket.h"
#include "core/ownership/staleness.h"
#include "net/endpoint.h"
#include "os/random.h"

namespace pageferry::whereabouts {
namespace {

using boot_rule::Answer;
using boot_rule::Referral;
using vmm::Departure;

constexpr Duration kPatienceForAHost = 3s;
// The library waits 10 s for its agent.
constexpr Duration kPatienceForAll = 8s;
constexpr Duration kBetweenQuestions = 100ms;

// Where the asker can be reached, as far as it knows.
question_form::Asker own_address(const Config& config) {
  const std::string& listen = config.link.listen;
  const bool is_any = listen == "0.0.0.0" || listen == "::";
  return {.port = config.link.urgent_port,
          .host = is_any || !config.fleet.address.empty() ? config.fleet.address : listen};
}

// Whoever follows the VM here later is sent on to the asker. `next` is this host's record, which
// gives way only if it leads round in a circle, and is not firm: nothing proves the asker's claim.
void note_asker(Host& host, const wire::Hello& question, const std::string& peer,
                const std::optional<Departures::Filed>& filed) {
  const Departure* next = filed ? &filed->departure : nullptr;
  const std::string vm(question.vm.view());
  const std::optional<question_form::Asker> asker = question_form::asker_in(question);
  if (!asker || (next ? asker->circle != next->move || next->is_firm() : asker->circle.has_value()))
    return;
  const std::string address = join_host_port(asker->host.empty() ? peer : asker->host, asker->port);
  if (!parse_host_port(address, 0)) return;
  if (next) return host.departures.redirect(filed->entry, next->move, peer, address);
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

class Calls final : public boot_rule::OtherHosts {
 public:
  Calls(const Host& host, const boot_rule::Boot& boot) : host_(host), boot_(boot) {}

  // A refusal is for good, so it does not rest on an agent that is just restarting.
  Answer ask(const Referral& to) override {
    deadline_ = std::min(now() + kPatienceForAHost, last_deadline_);
    for (std::optional<Answer> said;; std::this_thread::sleep_for(kBetweenQuestions)) {
      const Result<Reply> reply = call(to, std::nullopt);
      // A call that the deadline cuts short must not hide the reason that the host has given.
      if (reply || !said || now() < deadline_) said = question_form::answer_in(reply);
      if (said->kind != Answer::Kind::kNotYet || host_.is_stopping ||
          now() + 5 * kBetweenQuestions >= deadline_)
        return *said;
    }
  }

  Answer ask_again(const Referral& to, const std::optional<std::string>& circle) override {
    return question_form::answer_in(call(to, circle));
  }

  bool is_out_of_time() const override { return now() >= last_deadline_; }

 private:
  Result<Reply> call(const Referral& to, const std::optional<std::string>& circle) const {
    auto [address, port] = PF_TRY(parse_host_port(to.address, 0));
    const Record route{.peer = std::string_view(to.peer),
                       .address = std::string_view(address),
                       .urgent_port = port};
    question_form::Asker asker = own_address(host_.config);
    asker.circle = circle;
    const wire::Hello hello =
        question_form::question(draw_random<MigrationId>(), boot_.vm, boot_.ticket, asker);
    auto rest = [&](Instant) { return now() < deadline_ ? Result<>() : fail("no answer"); };
    host_.own_questions.with([&](auto& ids) { ids.push_back(hello.id); });
    Result<Reply> reply = ask_for_reply(host_, route, Channel::kUrgent, hello, rest);
    host_.own_questions.with([&](auto& ids) { std::erase(ids, hello.id); });
    return reply;
  }

  const Host& host_;
  const boot_rule::Boot& boot_;
  const Instant last_deadline_ = now() + kPatienceForAll;
  Instant deadline_ = last_deadline_;
};

bool has_move(Roster& roster, const std::string& vm, bool (*is_such)(const Record&)) {
  return std::ranges::any_of(roster.under_way(), [&](const auto& migration) {
    return migration->vm_name() == vm && is_such(migration->record());
  });
}

// Whether libvirt has a QEMU for the domain that the attached VMMs do not account for: one that is
// not attached, or has another name. The way of a VM may lead back to the host that is asking,
// where that QEMU is the boot itself.
Result<bool> has_unlisted_qemu(Host& host, Domains& domains, const wire::Hello& question) {
  if (question.ticket == Ticket{} || std::ranges::count(host.own_questions.load(), question.id) > 0)
    return false;
  const DomainId asked{question.vm.view(), question.ticket.value};
  const std::vector<v1::Vm> attached = host.vms.list();
  return std::ranges::any_of(PF_TRY(domains.live()), [&](const Domains::Live& domain) {
    const bool is_listed = domain.vm == asked.vm && domain.ticket == question.ticket &&
                           std::ranges::count(attached, domain.qemu, &v1::Vm::pid) > 0;
    return !is_listed &&
           asked.is_same_domain({domain.vm, domain.ticket.value, domain.vm == domain.domain});
  });
}

// A VM without a manager goes by its name alone.
Lookup<Departures::Filed> find_record(const Host& host, const std::string& vm, Ticket ticket) {
  if (PF_TRY(host.departures.find_unheard({vm, ticket.value}).known()))
    return fail("it has yet to find out where QEMU's own migration has taken it");
  if (ticket != Ticket{}) return host.departures.find(vm, ticket);
  const std::optional<Departure> left = PF_TRY(host.departures.find(vm).known());
  if (!left) return std::nullopt;
  return Departures::Filed{vm, *left};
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

Result<boot_rule::Admission> check_departure(const Host& host, const boot_rule::Boot& boot,
                                             const std::optional<Departure>& left) {
  Calls calls(host, boot);
  return boot_rule::check_departure(boot, left, &calls);
}

bool is_question(const wire::Hello& hello) {
  return hello.purpose == wire::Purpose::kDryRun && hello.epoch == wire::kLastEpoch;
}

// A VM goes from an arrival to a VMM, so this looks in that order.
bool runs_here(Host& host, Roster& roster, const std::string& vm) {
  bool has_come = has_move(roster, vm, ownership::has_taken_vm_in);
  return host.vms.runs(vm, /*or_receives=*/has_come);
}

wire::Frame answer(Host& host, Roster& roster, Attendance& attendance, Domains& domains,
                   const wire::Hello& question, const std::string& peer) {
  const std::string vm(question.vm.view());
  const Result<bool> has_qemu = has_unlisted_qemu(host, domains, question);
  boot_rule::Presence presence{
      .has_heard_all =
          has_qemu ? attendance.check_has_heard_from(vm) : std::unexpected(has_qemu.error()),
      .former_vmm_may_attach = has_unheard_vmm(host, attendance, vm),
      .was_moving = has_move(roster, vm, ownership::may_hold_copy),
      .runs = has_qemu == true ||
              (runs_here(host, roster, vm) && !runs_a_namesake(host, vm, question.ticket)),
      .is_moving = has_move(roster, vm, ownership::may_hold_copy),
      .may_still_run = host.vms.may_still_run(vm)};
  const Lookup<Departures::Filed> record = find_record(host, vm, question.ticket);
  if (record.is_found()) presence.left = record->departure;
  if (record.is_unknown()) presence.left = std::unexpected(record.doubt());
  if (boot_rule::has_no_copy(presence)) note_asker(host, question, peer, *record.known());
  return question_form::frame_of(boot_rule::answer(presence), question.version);
}

}  // namespace pageferry::whereabouts

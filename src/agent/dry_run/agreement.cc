#include "agent/dry_run/agreement.h"

#include "agent/dry_run/inquiry.h"
#include "agent/migration/dial.h"
#include "net/names.h"
#include "os/random.h"

namespace pageferry {
namespace {

constexpr Duration kPatience = 5s;
// A QEMU at the destination may have yet to reach its agent, which may just have restarted.
constexpr Duration kPatienceForQemu = 4s;
constexpr Duration kPatienceForObjection = 3s;
constexpr Duration kAskAgainAfter = 100ms;

Result<> check_fit(const wire::Prospect& prospect) {
  if (!prospect.obstacle.view().empty()) return fail("{}", prospect.obstacle.view());
  for (const wire::Prospect::Pool& pool : prospect.pools) {
    if (pool.free_bytes >= pool.needed_bytes) continue;
    return fail("it has {} free in pages of {}, and needs {}", format_size(pool.free_bytes),
                format_size(pool.page_bytes), format_size(pool.needed_bytes));
  }
  return {};
}

using Question = std::function<Result<Inquiry>(const Record&, const Rest&)>;

// Returns the first of the address's names under which an agent has answered, if that agrees.
Result<std::string> agree(const Host& host, const std::string& address, Duration patience,
                          const Question& question) {
  std::vector<std::string> names = PF_TRY(
      ask_resolver<std::vector<std::string>>(host, [address] { return names_for(address); }));
  auto rest = [&host, patience, deadline = now() + patience](Instant) -> Result<> {
    if (host.is_stopping) return fail("the agent is stopping");
    if (now() < deadline) return {};
    return fail("no answer within {}", format_duration(patience));
  };
  std::optional<Error> first_error;
  for (const std::string& name : names) {
    Record record{.id = draw_random<MigrationId>(),
                  .peer = std::string_view(name),
                  .address = std::string_view(address),
                  .urgent_port = host.config.link.urgent_port,
                  .bulk_port = host.config.link.bulk_port};
    Result<Inquiry> inquiry = question(record, rest);
    if (!inquiry) {
      if (!first_error) first_error = inquiry.error();
      continue;
    }
    if (Result<> fits = check_fit(inquiry->prospect); !fits) {
      return fail("the agent on {} would not take it: {}", name, fits.error().message);
    }
    return name;
  }
  return fail("no agent on {} answered: {}", names.front(), first_error->message);
}

}  // namespace

// The traits are left to the migration. After a refusal here, QEMU's own would take the VM to vCPUs
// that cannot run it.
Result<std::string> agree_with_destination(const Host& host, const Vm& vm,
                                           const std::string& address) {
  return agree(host, address, kPatience, [&](const Record& record, const Rest& rest) {
    Result<Inquiry> inquiry = inquire(host, record, vm, rest);
    if (inquiry && inquiry->prospect.launches && inquiry->prospect.obstacle.view().empty()) {
      inquiry->prospect.obstacle = std::string_view(
          fmt::format("no VMM waits for {} there; its own log may say why", vm->name()));
    }
    return inquiry;
  });
}

Result<wire::Prospect> give_key_to_destination(const Host& host, wire::Hello offer,
                                               const std::string& address) {
  offer.oldest_version = wire::kVersionOfMoveKeys;
  offer.purpose = wire::Purpose::kMoveKey;
  wire::Prospect taken;
  auto call = [&](const Record& record, const Rest& rest) -> Result<Inquiry> {
    offer.id = record.id;
    for (const Instant deadline = now() + kPatienceForQemu;;) {
      Result<Inquiry> answer = ask(host, record, Channel::kBulk, offer, rest);
      if (answer) {
        taken = answer->prospect;
        return answer;
      }
      const Error& error = answer.error();
      if (error.kind != Error::Kind::kRefused && error.kind != Error::Kind::kPending) return answer;
      if (error.kind == Error::Kind::kRefused || now() >= deadline)
        return Inquiry{.prospect = {.obstacle = std::string_view(error.message)}};
      std::this_thread::sleep_for(kAskAgainAfter);
    }
  };
  PF_TRY(agree(host, address, kPatienceForQemu + kPatience, call));
  return taken;
}

Result<std::string> find_agent_at(const Host& host, const wire::Hello& question,
                                  const std::string& address) {
  auto call = [&](const Record& record, const Rest& rest) -> Result<Inquiry> {
    PF_TRY(ask_for_reply(host, record, Channel::kUrgent, question, rest));
    return Inquiry{};
  };
  return agree(host, address, kPatience, call);
}

Lookup<std::string> ask_for_objection(const Host& host, const wire::Hello& question,
                                      const std::string& address) {
  std::optional<std::string> objection;
  auto ask_once = [&](const Record& record, const Rest& rest) -> Result<Inquiry> {
    Result<Inquiry> answer = ask(host, record, Channel::kBulk, question, rest);
    if (answer) return answer;
    const Error& error = answer.error();
    if (error.kind != Error::Kind::kRefused && error.kind != Error::Kind::kPending) return answer;
    objection = error.message;
    return Inquiry{};
  };
  PF_TRY(agree(host, address, kPatienceForObjection, ask_once));
  if (!objection) return std::nullopt;
  return *objection;
}

}  // namespace pageferry

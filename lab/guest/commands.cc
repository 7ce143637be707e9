#include "guest/commands.h"

#include "guest/names.h"

namespace pageferry::guest {
namespace {

using nlohmann::json;

enum class Verb {
  kStart,
  kReport,
  kVerify,
  kPlant,
  kPunch,
  kRefill,
  kMiss,
  kOn,
  kRelease,
  kSteer,
  kPowerOff,
  kQuit
};
constexpr std::array kVerbNames = {"start", "report", "verify",  "plant", "punch",     "refill",
                                   "miss",  "on",     "release", "steer", "power_off", "quit"};

struct Answer {
  const char* event = "ok";
  json fields = json::object();
  bool quit = false;
};

Result<Answer> execute(const json& command, Machine& machine, Tripwires& tripwires,
                       const Steer& steer, const std::function<void()>& exit_powered_off) {
  auto text = [&](const char* key) { return command.at(key).get<std::string>(); };
  switch (PF_TRY(parse_name<Verb>(text("do"), kVerbNames))) {
    case Verb::kStart:
      PF_TRY(machine.start_migration());
      break;
    case Verb::kReport:
      return Answer{"report", machine.report()};
    case Verb::kVerify: {
      json report = PF_TRY(machine.verify(command.value("resume", false)));
      return Answer{"report", std::move(report)};
    }
    case Verb::kPlant: {
      Damage damage = PF_TRY(parse_name<Damage>(text("damage"), kDamageNames));
      PF_TRY(machine.plant(damage, command.at("offset"), command.value("bytes", 4 * kKiB)));
      break;
    }
    case Verb::kPunch:
      PF_TRY(machine.punch(command.at("offset"), command.value("read", false)));
      break;
    case Verb::kRefill:
      PF_TRY(machine.refill(command.at("offset"), command.value("block", false)));
      break;
    case Verb::kMiss: {
      Admission admission = PF_TRY(parse_name<Admission>(text("admit"), kAdmissionNames));
      PF_TRY(machine.write_unlogged(command.at("offset"), admission));
      break;
    }
    case Verb::kOn:
      PF_TRY(tripwires.set(text("point"), text("action")));
      break;
    case Verb::kRelease:
      PF_TRY(tripwires.release(!command.value("fail", false)));
      break;
    case Verb::kSteer: {
      if (!steer) return fail(Error::Kind::kRefused, "this guest has no manager; give it --ticket");
      std::string destination = command.value("destination", "");
      PF_TRY(steer({.flags = command.value("flags", 0U),
                    .request = command.value("request", uint64_t{}),
                    .destination = destination.c_str(),
                    .max_downtime_ms = command.value("max_downtime_ms", uint64_t{}),
                    .max_bytes_per_second = command.value("max_bytes_per_second", uint64_t{})}));
      break;
    }
    case Verb::kPowerOff:
      PF_TRY(machine.while_running(exit_powered_off));
      break;
    case Verb::kQuit:
      return Answer{.quit = true};
  }
  return Answer{};
}

Result<Answer> parse_and_execute(std::string_view line, Machine& machine, Tripwires& tripwires,
                                 const Steer& steer,
                                 const std::function<void()>& exit_powered_off) {
  try {
    return execute(json::parse(line), machine, tripwires, steer, exit_powered_off);
  } catch (const json::exception& error) {
    return fail(Error::Kind::kInvalid, "reading the command: {}", error.what());
  }
}

}  // namespace

bool obey(std::string_view line, Machine& machine, Tripwires& tripwires, Console& console,
          const Steer& steer, const std::function<void()>& exit_powered_off) {
  Result<Answer> answer = parse_and_execute(line, machine, tripwires, steer, exit_powered_off);
  if (!answer) answer = Answer{"error", {{"message", answer.error().message}}};
  console.send(answer->event, std::move(answer->fields));
  return !answer->quit;
}

}  // namespace pageferry::guest

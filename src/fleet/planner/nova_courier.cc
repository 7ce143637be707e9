#include "fleet/planner/nova_courier.h"

#include <algorithm>

#include "daemon/log.h"
#include "daemon/printable.h"

namespace pageferry::fleet {
namespace {

using nova::escaped;
using nova::Json;
using nova::member;
using nova::text_in;
using enum NovaService::Status;

constexpr Duration kBetweenLooks = 100ms;
// Nova stores this, and every later release has to know its own by it.
constexpr const char* kOurReason = "pageferry has taken it out of service";

NovaService::Status status_of(const Json& service) {
  if (text_in(service, "status") != "disabled") return kEnabled;
  std::string reason = text_in(service, "disabled_reason");
  if (reason == kOurReason) return kDisabledByUs;
  return reason.starts_with("AUTO: ") ? kDisabledForNow : kDisabledByOthers;
}

NovaInstance instance_of(const Json& server) {
  constexpr int kRunning = 1;
  constexpr int kPaused = 3;
  const Json& power = member(server, "OS-EXT-STS:power_state");
  return {.id = printable(text_in(server, "id")),
          .domain = printable(text_in(server, "OS-EXT-SRV-ATTR:instance_name")),
          .status = printable(text_in(server, "status")),
          .has_task = !text_in(server, "OS-EXT-STS:task_state").empty(),
          .is_powered = power == kRunning || power == kPaused};
}

std::string path_of(const std::string& instance) { return "/servers/" + escaped(instance); }

// An answer that lacks its list must not pass for an empty one.
Result<Json> get_with(nova::Api& api, const std::string& path, const char* key) {
  Json answer = PF_TRY(api.get(path));
  if (member(answer, key).is_structured()) return answer;
  return fail("Nova's answer to {} has no {}", path, key);
}

template <typename T>
Result<T> with_printable_error(Result<T> result) {
  if (!result) result.error().message = printable(result.error().message);
  return result;
}

}  // namespace

NovaCourier::NovaCourier(nova::Api api, Leader& leader)
    : api_(std::move(api)), leader_(leader), thread_(std::bind_front(&NovaCourier::run, this)) {}

void NovaCourier::run(const std::stop_token& stop) {
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kBetweenLooks)) {
    std::optional<NovaErrands> errands;
    std::ignore = leader_.look([&](Cell& cell) {
      errands = cell.take_nova_errands();
      return Result<>();
    });
    if (!errands) continue;
    const NovaAnswers answers = carry(*errands, stop);
    // If these are lost, the next errands ask again.
    std::ignore = leader_.look([&](Cell& cell) {
      cell.handle_nova_answers(answers);
      return Result<>();
    });
  }
}

NovaAnswers NovaCourier::carry(const NovaErrands& errands, const std::stop_token& stop) {
  NovaAnswers answers{.term = errands.term};
  for (const auto& [name, errand] : errands.hosts) {
    if (stop.stop_requested()) return answers;
    answers.hosts[name] = with_printable_error(carry(errand, answers.endings));
  }
  if (errands.lists_services) answers.services = with_printable_error(list_services(""));
  return answers;
}

Result<NovaHost> NovaCourier::carry(const NovaErrand& errand,
                                    std::map<std::string, NovaEnding>& endings) {
  Result<NovaService> service = tend_service(errand);
  for (const std::string& instance : errand.move) {
    Result<> started = service ? start_move(instance) : std::unexpected(service.error());
    if (!started) endings[instance] = {v1::OUTCOME_FAILED, printable(started.error().message)};
  }
  NovaHost host{.service = PF_TRY(std::move(service))};
  for (const std::string& instance : errand.follow) {
    if (auto ending = PF_TRY(find_ending(instance, errand.host))) endings[instance] = *ending;
  }
  host.instances = PF_TRY(list_instances(errand.host));
  return host;
}

Result<NovaServices> NovaCourier::list_services(const std::string& filter) {
  const Json answer =
      PF_TRY(get_with(api_, "/os-services?binary=nova-compute" + filter, "services"));
  NovaServices services;
  for (const Json& service : answer["services"]) {
    services[text_in(service, "host")] = {text_in(service, "id"), status_of(service),
                                          text_in(service, "state") == "up"};
  }
  return services;
}

Result<NovaService> NovaCourier::tend_service(const NovaErrand& errand) {
  NovaServices services = PF_TRY(list_services("&host=" + escaped(errand.host)));
  NovaService service = services[errand.host];
  // Of a cell whose database is down, Nova lists only the hosts' names.
  if (service.id.empty()) return fail("Nova does not list its compute service");
  bool disables = errand.disabled == true && !service.stays_disabled();
  bool enables = errand.disabled == false && service.status == kDisabledByUs;
  if (!disables && !enables) return service;

  Json change = {{"status", disables ? "disabled" : "enabled"}};
  if (disables) change["disabled_reason"] = kOurReason;
  PF_TRY(check_in_office());
  PF_TRY(api_.put("/os-services/" + escaped(service.id), change));
  log::info(disables ? "disabled in Nova" : "enabled in Nova", {{"host", errand.host}});
  service.status = disables ? kDisabledByUs : kEnabled;
  return service;
}

// Nova leaves out a filter that the caller may not use, and the names of hosts and domains too.
Result<std::vector<NovaInstance>> NovaCourier::list_instances(const std::string& host) {
  const Json answer =
      PF_TRY(get_with(api_, "/servers/detail?all_tenants=1&host=" + escaped(host), "servers"));
  std::vector<NovaInstance> instances;
  for (const Json& server : answer["servers"]) {
    if (text_in(server, "OS-EXT-SRV-ATTR:instance_name").empty())
      return fail("Nova does not tell where its instances are; check the role of nova.credential");
    if (text_in(server, "OS-EXT-SRV-ATTR:host") == host) instances.push_back(instance_of(server));
  }
  return instances;
}

Result<> NovaCourier::start_move(const std::string& instance) {
  // Nova goes on to call Neutron and Cinder with our token.
  if (api_.has_access_rules())
    return fail("nova.credential has access rules, and Nova would leave the instance in ERROR");
  PF_TRY(check_in_office());
  PF_TRY(api_.post(path_of(instance) + "/action",
                   {{"os-migrateLive", {{"host", nullptr}, {"block_migration", "auto"}}}}));
  log::info("asked Nova for a move", {{"instance", instance}});
  return {};
}

// The instance loses its task before its source has cleaned up.
Result<std::optional<NovaEnding>> NovaCourier::find_ending(const std::string& instance,
                                                           const std::string& from) {
  Result<Json> answer = get_with(api_, path_of(instance), "server");
  if (!answer && answer.error().kind == Error::Kind::kNotFound)
    return NovaEnding{v1::OUTCOME_CANCELLED, "it has been deleted"};
  const Json server = member(PF_TRY(std::move(answer)), "server");
  NovaInstance state = instance_of(server);
  bool has_left = text_in(server, "OS-EXT-SRV-ATTR:host") != from;
  v1::Outcome outcome = has_left ? v1::OUTCOME_COMPLETED : v1::OUTCOME_FAILED;
  if (state.status == "ERROR")
    return NovaEnding{outcome, printable(text_in(member(server, "fault"), "message")), true};
  if (!has_left) {
    if (state.has_task) return std::nullopt;
    return NovaEnding{outcome, printable(why_it_stayed(instance))};
  }
  const Json open = PF_TRY(get_with(api_, path_of(instance) + "/migrations", "migrations"));
  auto is_it = [&](const Json& one) { return text_in(one, "source_compute") == from; };
  if (std::ranges::any_of(open["migrations"], is_it)) return std::nullopt;
  return NovaEnding{outcome};
}

// Nova lists the latest action first.
std::string NovaCourier::why_it_stayed(const std::string& instance) {
  std::string path = path_of(instance) + "/os-instance-actions";
  const Json actions = api_.get(path + "?limit=1").value_or(Json());
  for (const Json& action : member(actions, "instanceActions")) {
    if (text_in(action, "action") != "live-migration") continue;
    const Json whole =
        api_.get(path + "/" + escaped(text_in(action, "request_id"))).value_or(Json());
    for (const Json& event : member(member(whole, "instanceAction"), "events")) {
      if (std::string why = text_in(event, "details"); !why.empty()) return "Nova says: " + why;
    }
  }
  return fmt::format("Nova has left it here; see `openstack server event list {}`", instance);
}

// Nova cannot tell a deposed planner from the active one. The latter puts a service right again,
// and a move is Nova's own whoever has asked for it.
Result<> NovaCourier::check_in_office() {
  return leader_.look([](Cell& /*cell*/) { return Result<>(); });
}

}  // namespace pageferry::fleet

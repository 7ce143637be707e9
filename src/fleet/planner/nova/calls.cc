#include "fleet/planner/nova/calls.h"

#include <algorithm>
#include <set>

#include "daemon/printable.h"
#include "fleet/nova_states.h"

namespace pageferry::fleet::nova {
namespace {

using enum NovaEnding::Kind;
using enum NovaService::Status;

// Nova stores these, and every later release has to know its own by them.
constexpr const char* kOurReason = "pageferry has taken it out of service";
constexpr const char* kOurReasonToLock = "pageferry: its host can start nothing until it reboots";
constexpr const char* kHost = "OS-EXT-SRV-ATTR:host";
constexpr const char* kDomain = "OS-EXT-SRV-ATTR:instance_name";
constexpr size_t kMostReasonBytes = 300;
constexpr int kMostPages = 100;
// Nova lists the latest first, and a host has far fewer under way at once.
constexpr int kLatestMigrations = 100;

std::string words_in(const Json& object, const char* key) {
  return printable(text_in(object, key).substr(0, kMostReasonBytes));
}

NovaService::Status status_of(const Json& service) {
  if (text_in(service, "status") == "enabled") return kEnabled;
  if (text_in(service, "status") != "disabled") return kUnknown;
  std::string reason = text_in(service, "disabled_reason");
  if (reason == kOurReason) return kDisabledByUs;
  return reason.starts_with("AUTO: ") ? kDisabledForNow : kDisabledByOthers;
}

NovaInstance instance_of(const Json& server) {
  constexpr int kRunning = 1;
  constexpr int kPaused = 3;
  const Json& power = member(server, "OS-EXT-STS:power_state");
  return {.id = words_in(server, "id"),
          .domain = words_in(server, kDomain),
          .status = words_in(server, "status"),
          .has_task = !text_in(server, "OS-EXT-STS:task_state").empty(),
          .is_powered = power == kRunning || power == kPaused,
          .is_locked = member(server, "locked") == true,
          .is_locked_by_us = text_in(server, "locked_reason") == kOurReasonToLock};
}

std::string path_of(const std::string& instance) { return "/servers/" + escaped(instance); }

// An answer that lacks its list must not pass for an empty one.
Result<Json> get_with(Api& api, const std::string& path, const char* key) {
  Json answer = PF_TRY(api.get(path));
  if (member(answer, key).is_structured()) return answer;
  return fail("Nova's answer to {} has no {}", path, key);
}

Result<Json> get_part(Api& api, const std::string& path, const char* key) {
  return member(PF_TRY(get_with(api, path, key)), key);
}

// Nova answers 200 with an empty list for a cell whose database fails. So an empty list of a host's
// counts only if it comes twice, and the cell lists that host's service after each.
Result<Json> get_from_cell(Api& api, const std::string& host, const std::string& path,
                           const char* key) {
  for (int tries = 1;; ++tries) {
    Json answer = PF_TRY(get_with(api, path, key));
    if (!answer[key].empty()) return answer;
    PF_TRY(find_service(api, host));
    if (tries == 2) return answer;
  }
}

// Returns null for an instance that has been deleted.
Result<Json> get_server(Api& api, const std::string& instance) {
  Result<Json> server = get_part(api, path_of(instance), "server");
  if (!server && server.error().kind == Error::Kind::kNotFound) return Json();
  // So it is with a cell whose database is down, or a role that may not see hosts.
  if (server && !server->contains(kHost)) return fail("Nova does not tell where {} is", instance);
  return server;
}

Result<NovaServices> services_with(Api& api, const std::string& filter) {
  const Json list = PF_TRY(get_part(api, "/os-services?binary=nova-compute" + filter, "services"));
  NovaServices services;
  for (const Json& service : list) {
    services[text_in(service, "host")] = {text_in(service, "id"), status_of(service),
                                          text_in(service, "state") == "up",
                                          text_in(service, "updated_at")};
  }
  return services;
}

// Nova leaves out a filter that the caller may not use, and the names of hosts and domains too.
// Its link to the next page may name an address that only a proxy reaches, so that is not followed.
Result<std::vector<Json>> list_servers(Api& api, const std::string& host, const char* filter,
                                       size_t enough = SIZE_MAX) {
  std::vector<Json> servers;
  std::string marker;
  for (int page = 0; page < kMostPages; ++page) {
    const std::string path = fmt::format("/servers/detail?all_tenants=1&soft_deleted=1&host={}{}{}",
                                         escaped(host), filter, marker);
    const Json answer = PF_TRY(get_from_cell(api, host, path, "servers"));
    for (const Json& server : answer["servers"]) {
      if (text_in(server, kDomain).empty())
        return fail("Nova does not tell where instances are; check the role of nova.credential");
      if (text_in(server, kHost) == host) servers.push_back(server);
      marker = "&marker=" + escaped(text_in(server, "id"));
    }
    if (answer["servers"].empty() || member(answer, "servers_links").empty() ||
        servers.size() >= enough)
      return servers;
  }
  return fail("Nova's list of instances has more than {} pages", kMostPages);
}

// Nova lists the latest action first.
std::string why_it_stayed(Api& api, const std::string& instance) {
  std::string path = path_of(instance) + "/os-instance-actions";
  const Json actions = api.get(path + "?limit=10").value_or(Json());
  for (const Json& action : member(actions, "instanceActions")) {
    if (text_in(action, "action") != "live-migration") continue;
    const Json all = api.get(path + "/" + escaped(text_in(action, "request_id"))).value_or(Json());
    for (const Json& event : member(member(all, "instanceAction"), "events")) {
      if (std::string why = words_in(event, "details"); !why.empty()) return "Nova says: " + why;
    }
    break;
  }
  return fmt::format("Nova has left it here; see `openstack server event list {}`", instance);
}

// Nova keeps a lock's reason if the instance is locked again without one.
Result<bool> is_locked_twice(Api& api, const std::string& instance) {
  int locks = 0;
  const std::string path = path_of(instance) + "/os-instance-actions";
  for (const Json& action : PF_TRY(get_part(api, path, "instanceActions"))) {
    if (text_in(action, "action") == "unlock") break;
    if (text_in(action, "action") == "lock") ++locks;
  }
  return locks > 1;
}

}  // namespace

Result<NovaServices> list_services(Api& api) { return services_with(api, ""); }

Result<NovaService> find_service(Api& api, const std::string& host) {
  NovaServices services = PF_TRY(services_with(api, "&host=" + escaped(host)));
  // Of a cell whose database is down, Nova lists only the hosts' names.
  if (services[host].id.empty()) return fail("Nova does not list its compute service");
  return services[host];
}

Result<> set_disabled(Api& api, const NovaService& service, bool disabled) {
  Json change = {{"status", disabled ? "disabled" : "enabled"}};
  if (disabled) change["disabled_reason"] = kOurReason;
  PF_TRY(api.put("/os-services/" + escaped(service.id), change));
  return {};
}

// Nova shows only that an instance is locked, and a tenant can undo a lock of its own. Nova may
// also drop a filter silently, so a lock is an administrator's only if both filters say so.
Result<std::vector<NovaInstance>> list_instances(Api& api, const std::string& host) {
  std::vector<NovaInstance> instances;
  bool has_lock_that_matters = false;
  for (const Json& server : PF_TRY(list_servers(api, host, ""))) {
    const NovaInstance& instance = instances.emplace_back(instance_of(server));
    has_lock_that_matters |= instance.is_locked && !instance.is_locked_by_us &&
                             hold_of(instance).kind == NovaHold::Kind::kOnlyTheGrant;
  }
  if (!has_lock_that_matters) return instances;
  const std::vector<Json> by_admins = PF_TRY(list_servers(api, host, "&locked_by=admin"));
  const std::vector<Json> by_owners = PF_TRY(list_servers(api, host, "&locked_by=owner"));
  for (NovaInstance& instance : instances) {
    auto is_it = [&](const Json& server) {
      return words_in(server, "id") == instance.id && member(server, "locked") == true;
    };
    instance.is_locked_by_admin = !instance.is_locked_by_us &&
                                  std::ranges::any_of(by_admins, is_it) &&
                                  std::ranges::none_of(by_owners, is_it);
  }
  return instances;
}

Result<std::vector<NovaInstance>> take_last_look(Api& api, const NovaLastLook& look) {
  std::vector<NovaInstance> instances;
  for (const Json& server : PF_TRY(list_servers(api, look.host, "", look.instances)))
    instances.push_back(instance_of(server));
  return instances;
}

Result<> set_locked(Api& api, const std::string& instance, bool locked) {
  Json action = {{"unlock", nullptr}};
  if (locked || PF_TRY(is_locked_twice(api, instance))) {
    const char* reason = locked ? kOurReasonToLock : "it was also locked during its host's patch";
    action = {{"lock", {{"locked_reason", reason}}}};
  }
  PF_TRY(api.post(path_of(instance) + "/action", action));
  return {};
}

// A resize may await its tenant for weeks, and so be older than a whole page of other migrations.
// Its statuses are then asked for in the order in which it goes through them.
Result<std::vector<NovaMigration>> list_migrations(Api& api, const std::string& host) {
  const std::string path =
      fmt::format("/os-migrations?host={}&limit={}", escaped(host), kLatestMigrations);
  Json all = PF_TRY(get_from_cell(api, host, path, "migrations"))["migrations"];
  if (std::ssize(all) >= kLatestMigrations) {
    for (const char* status : {"finished", "confirming", "reverting", "reverted"}) {
      const Json more = PF_TRY(get_from_cell(api, host, path + "&status=" + status, "migrations"));
      for (const Json& migration : more["migrations"]) all.push_back(migration);
    }
  }
  std::vector<NovaMigration> migrations;
  std::set<std::pair<std::string, std::string>> seen;
  for (const Json& migration : all) {
    const std::string status = words_in(migration, "status");
    const std::string instance = text_in(migration, "instance_uuid");
    if (is_over(status) || !seen.emplace(instance, status).second) continue;
    const Json server = PF_TRY(get_server(api, instance));
    if (!server.is_null())
      migrations.push_back({instance_of(server), status, text_in(migration, "dest_compute") == host,
                            text_in(migration, "updated_at")});
  }
  return migrations;
}

Result<> check_group_at_rest(Api& api, const std::string& instance) {
  const Json server = PF_TRY(get_server(api, instance));
  for (const Json& id : member(server, "server_groups")) {
    if (!id.is_string()) continue;
    const std::string path = "/os-server-groups/" + escaped(id.get<std::string>());
    const Json group = PF_TRY(get_part(api, path, "server_group"));
    if (text_in(group, "policy") != "anti-affinity") continue;
    for (const Json& other : member(group, "members")) {
      if (!other.is_string() || other == instance) continue;
      const NovaInstance state = instance_of(PF_TRY(get_server(api, other.get<std::string>())));
      if (state.status == "MIGRATING")
        return fail("it waits while Nova moves {}, of its server group", state.id);
    }
  }
  return {};
}

Result<> start_move(Api& api, const std::string& instance) {
  PF_TRY(api.post_move(path_of(instance) + "/action",
                       {{"os-migrateLive", {{"host", nullptr}, {"block_migration", "auto"}}}}));
  return {};
}

// The instance loses its task before its hosts have cleaned up.
Result<std::optional<NovaEnding>> find_ending(Api& api, const std::string& instance,
                                              const std::string& from) {
  const Json server = PF_TRY(get_server(api, instance));
  if (server.is_null()) return NovaEnding{kDeleted};
  const NovaInstance state = instance_of(server);
  const bool has_left = text_in(server, kHost) != from;
  if (state.status == "ERROR")
    return NovaEnding{has_left ? kMoved : kFailed, words_in(member(server, "fault"), "message"),
                      true};
  if (!has_left && state.has_task) return std::nullopt;

  std::string path =
      "/os-migrations?migration_type=live-migration&limit=1&instance_uuid=" + escaped(instance) +
      "&source_compute=" + escaped(from);
  const Json latest = PF_TRY(get_from_cell(api, from, path, "migrations"))["migrations"];
  const Json migration = latest.empty() ? Json() : latest.front();
  const std::string status = text_in(migration, "status");
  // If the clean-up after a move fails, the migration is in error before the instance is.
  NovaEnding ending{.is_cleaning_up = !migration.is_null() &&
                                      (!is_over(status) || (has_left && status == "error"))};
  if (has_left || ending.is_cleaning_up) {
    ending.kind = has_left ? kMoved : kFailed;
    ending.reason = has_left ? "" : "Nova has left its migration open";
    return ending;
  }
  ending.kind = text_in(migration, "dest_compute").empty() ? kNotBegun : kFailed;
  ending.reason = why_it_stayed(api, instance);
  return ending;
}

Result<> force_complete(Api& api, const std::string& instance,
                        const std::function<bool(const std::string&)>& is_caller) {
  const std::string path = path_of(instance) + "/migrations";
  for (const Json& migration : PF_TRY(get_part(api, path, "migrations"))) {
    const Json& id = member(migration, "id");
    if (text_in(migration, "status") != "running" || !id.is_number() ||
        !is_caller(text_in(migration, "source_compute")))
      continue;
    PF_TRY(api.post(fmt::format("{}/{}/action", path, id.dump()), {{"force_complete", nullptr}}));
    return {};
  }
  return fail(Error::Kind::kRefused,
              "Nova has no running migration of that instance from a name in this host's "
              "certificate");
}

}  // namespace pageferry::fleet::nova

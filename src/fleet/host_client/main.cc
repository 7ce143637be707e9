// ask-planner makes one request of the cell's planners over HTTPS, in this host's name. The reboot
// agent runs it, and so does the agent for the postcopy of Nova's instances.

#include <fmt/ranges.h>
#include <httplib.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>

#include "agent/config/config.h"
#include "daemon/fleet_tls.h"
#include "daemon/printable.h"
#include "fleet/planner/mutual_tls.h"
#include "net/certs.h"
#include "net/endpoint.h"
#include "net/openssl.h"
#include "os/reboot_notice.h"

namespace pageferry::fleet {
namespace {

using enum Error::Kind;

constexpr auto kTimeToConnect = 2s;
constexpr auto kTimeToAnswer = 20s;

struct Request {
  std::filesystem::path config = "/etc/pageferry/agent.toml";
  std::string path;
  uint16_t port = 0;                  // 0: one above each planner's own.
  int every_s = 0;                    // 0: ask once.
  bool spares_present_grant = false;  // Whoever holds a grant of this boot may yet reboot.
};

std::string refusal_in(const httplib::Response& answer) {
  const auto body = nlohmann::json::parse(answer.body, nullptr, false);
  if (body.contains("value") && body["value"].is_string())
    return printable(body["value"].get<std::string>());
  return answer.status == 404 ? "it is too old for this request"
                              : fmt::format("it answered {}", answer.status);
}

std::string boot_id_of(const Config& config) {
  std::string id;
  std::ifstream(config.fleet.boot_id_file) >> id;
  return id;
}

// A host in a container keeps the kernel's boot id, and so a notice, until its agent has started.
Result<bool> has_grant_of_this_boot(const Config& config) {
  const std::optional grant = PF_TRY(reboot_notice::read(config.local.vmm_socket).known());
  return grant && grant->starts_with(boot_id_of(config));
}

// Fails with kRefused if the planner has decided against the request.
Result<> ask_one(const Request& request, const Credentials& own, const Config& config,
                 const std::string& address) {
  const auto planner = PF_TRY(parse_host_port(address, kPlannerPort));
  httplib::SSLClient client(planner.host, request.port != 0 ? request.port : planner.port + 1);
  // httplib's own check wants the address in the certificate, and trusts the system's CAs too.
  client.enable_server_certificate_verification(false);
  if (!client.is_valid() || !use_mutual_tls(*client.ssl_context(), own.context.current().get()))
    return fail("setting up TLS: {}", openssl::take_error());
  X509_VERIFY_PARAM* rules = SSL_CTX_get0_param(client.ssl_context());
  X509_VERIFY_PARAM_set_hostflags(rules, openssl::kNameRules);
  if (X509_VERIFY_PARAM_set1_host(rules, planner_name(config.fleet.cell).c_str(), 0) != 1)
    return fail("setting up TLS: {}", openssl::take_error());
  client.set_connection_timeout(kTimeToConnect);
  client.set_read_timeout(kTimeToAnswer);

  // The certificate may have been copied to another machine, whose agent the planner hears.
  const httplib::Headers headers = {{"fleet-lock-protocol", "true"},
                                    {"pageferry-boot-id", boot_id_of(config)}};
  httplib::Result answer = client.Post(request.path, headers, "{}", "application/json");
  if (!answer) return fail("no answer ({})", httplib::to_string(answer.error()));
  if (answer->status == 200) return {};
  return fail(answer->status == 409 ? kRefused : kFailed, "{}", refusal_in(*answer));
}

// The files are read each time, since a wait may outlast a certificate.
Result<> ask(const Request& request) {
  const Config config = PF_TRY(load_config(request.config));
  if (config.fleet.planners.empty() || !config.tls)
    return fail(kInvalid, "{} sets no fleet.planners", request.config.native());
  if (request.spares_present_grant && PF_TRY(has_grant_of_this_boot(config))) {
    fmt::print(stderr, "this host has yet to use its grant, so that is not given back\n");
    return {};
  }
  const Credentials own = PF_TRY(Credentials::load(*config.tls));
  std::vector<std::string> troubles;
  for (const std::string& address : config.fleet.planners) {
    Result<> answer = ask_one(request, own, config, address);
    if (answer || answer.error().kind == kRefused) return answer;
    troubles.push_back(fmt::format("planner {}: {}", address, answer.error().message));
  }
  return fail("{}", fmt::join(troubles, "; "));
}

int run(const Request& request) {
  for (std::string said;; std::this_thread::sleep_for(request.every_s * 1s)) {
    Result<> answer = ask(request);
    if (answer) return EXIT_SUCCESS;
    if (std::exchange(said, answer.error().message) != answer.error().message)
      fmt::print(stderr, "{}\n", said);
    if (request.every_s == 0 || answer.error().kind == kInvalid) return EXIT_FAILURE;
  }
}

}  // namespace
}  // namespace pageferry::fleet

int main(int argc, char** argv) {
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  pageferry::fleet::Request request;
  std::string what;
  std::string instance;
  CLI::App app("Sends one request to this host's planners. Exits with 0 if they grant it.",
               "ask-planner");
  app.add_option("--config", request.config, "The agent's configuration")->type_name("FILE");
  app.add_option("--port", request.port, "The planners' fleetlock_port [one above their port]");
  app.add_option("--every", request.every_s,
                 "Repeat the request until it is granted, this many seconds apart")
      ->check(CLI::Range(1, 3600));
  app.add_option("REQUEST", what, "Ask to reboot, report a finished reboot, or ask for postcopy")
      ->required()
      ->check(CLI::IsMember({"pre-reboot", "rollout/pre-reboot", "steady-state",
                             "rollout/steady-state", "nova/force-complete"}));
  app.add_option("UUID", instance, "The instance, for nova/force-complete");
  CLI11_PARSE(app, argc, argv);
  request.spares_present_grant = what == "rollout/steady-state";
  if (request.spares_present_grant) what = "steady-state";
  request.path = "/v1/" + what + (instance.empty() ? "" : "/" + instance);
  return pageferry::fleet::run(request);
}

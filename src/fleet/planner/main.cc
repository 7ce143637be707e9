#include <CLI/CLI.hpp>
#include <csignal>

#include "daemon/daemon.h"
#include "daemon/log.h"
#include "daemon/metrics_server.h"
#include "fleet/planner/fleet_lock.h"
#include "fleet/planner/metrics.h"
#include "fleet/planner/nova/courier.h"
#include "fleet/planner/server.h"
#include "net/certs.h"
#include "net/listener.h"
#include "net/tls_context.h"

namespace pageferry::fleet {
namespace {

struct Keys {
  Credentials own;
  Etcd store;
};

Result<Keys> load_keys(const PlannerConfig& config) {
  Credentials own = PF_TRY(Credentials::load(config.tls));
  Credentials for_etcd = PF_TRY(Credentials::load(config.etcd, TlsContext::Use::kOnlyClient));
  if (own.name != planner_name(config.cell)) {
    return fail(Error::Kind::kInvalid,
                "{} is not for this cell's planners; make one with `pageferry certs planner {}`",
                config.tls.certificate.native(), config.cell);
  }
  if (TlsContext::load(config.etcd.ca, config.tls.certificate, config.tls.key)) {
    return fail(Error::Kind::kInvalid,
                "etcd needs a CA of its own: with the fleet's, any host could write to it");
  }
  return Keys{own, PF_TRY(Etcd::connect(for_etcd, config.etcd.members))};
}

class Planner {
 public:
  Planner(std::filesystem::path file, const PlannerConfig& config, Keys keys, nova::Api* nova)
      : file_(std::move(file)),
        config_(config),
        nova_(nova),
        own_(keys.own),
        tls_(own_.context),
        // An old copy of the intent is sealed with the very bytes of the file.
        leader_(config, std::move(keys.store), derive_seal_key(without_stray_spaces(own_.key)),
                derive_seal_key(own_.key)) {}

  Result<> serve() {
    PF_TRY(listen());
    std::unique_ptr<MetricsServer> metrics = MetricsServer::start(
        config_.metrics.listen, MetricsServer::kPlannerPort, [&] { return collect(); });
    auto courier = nova_ != nullptr ? std::make_unique<nova::Courier>(*nova_, leader_) : nullptr;
    log::info("ready", {{"version", PAGEFERRY_VERSION}, {"cell", config_.cell}});
    serve_until_stopped(
        {.reload = [&] { return reload(); }, .check_pulse = [&] { return leader_.check_pulse(); }});
    leader_.resign();
    return listening_;
  }

 private:
  Result<> listen() {
    server_ = PF_TRY(Server::start(config_, own_, leader_));
    fleet_lock_ = PF_TRY(FleetLock::start(config_, own_, leader_, nova_));
    return {};
  }

  std::vector<prometheus::MetricFamily> collect() {
    Gauges gauges;
    describe_cell(config_.cell, leader_, gauges);
    describe_tls(tls_.load(), gauges);
    return gauges.collect();
  }

  // The term goes on. Hosts are hung up on, so that they call again and get newly sealed copies.
  Result<> reload() {
    // The file may name other files, or a first list of revocations. The rest of it has to wait.
    PlannerConfig fresh = PF_TRY(load_planner_config(file_));
    fresh.cell = config_.cell;
    fresh.etcd.members = config_.etcd.members;
    Keys keys = PF_TRY(load_keys(fresh));
    fleet_lock_.reset();
    server_.reset();
    own_ = keys.own;
    tls_.store(own_.context);
    leader_.replace_keys(std::move(keys.store), derive_seal_key(without_stray_spaces(own_.key)));
    listening_ = listen();
    if (!listening_) ::raise(SIGTERM);  // A deaf planner must leave the lease to another.
    return listening_;
  }

  const std::filesystem::path file_;
  const PlannerConfig& config_;
  nova::Api* const nova_;  // Null without a credential.
  Credentials own_;
  Synchronized<TlsContext> tls_;  // That of `own_`, for scrapes.
  Leader leader_;
  std::unique_ptr<Server> server_;
  std::unique_ptr<FleetLock> fleet_lock_;
  Result<> listening_;
};

Result<> run(const std::filesystem::path& file, bool only_check) {
  become_daemon();
  PlannerConfig config = PF_TRY(load_planner_config(file));
  log::set_level(config.log_level);
  Keys keys = PF_TRY(load_keys(config));
  std::unique_ptr<nova::Api> nova;
  if (config.limits.asks_nova) nova = PF_TRY(nova::Api::open(config.nova.credential));
  if (only_check) return Listener::check(PF_TRY(Endpoint::resolve(config.listen, config.port)));
  return Planner(file, config, std::move(keys), nova.get()).serve();
}

}  // namespace
}  // namespace pageferry::fleet

int main(int argc, char** argv) {
  using namespace pageferry;
  std::filesystem::path config;
  bool check_config = false;
  CLI::App app("Drains the hosts of one cell, and gives them turns to reboot.",
               "pageferry-planner");
  app.set_version_flag("--version", "pageferry-planner " PAGEFERRY_VERSION);
  app.add_option("--config", config, "The TOML configuration")->required()->type_name("FILE");
  app.add_flag("--check-config", check_config,
               "Check the configuration and the certificates, and exit");
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kExitInvalid;
  }
  Result<> result = fleet::run(config, check_config);
  if (!result)
    log::error(check_config ? "invalid" : "cannot start", {{"error", result.error().message}});
  log::flush();
  return exit_code_of(result);
}

#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "agent/log.h"
#include "fleet/planner/fleet_lock.h"
#include "fleet/planner/server.h"
#include "net/certs.h"
#include "net/tls_context.h"

namespace pageferry::fleet {
namespace {

constexpr int kExitFailed = 1;
constexpr int kExitInvalid = 2;

Result<> check_identities(const PlannerConfig& config, const Credentials& own) {
  if (own.name != planner_name(config.cell)) {
    return fail(Error::Kind::kInvalid,
                "{} is not for this cell's planners; make one with `pageferry certs planner {}`",
                config.tls.certificate.native(), config.cell);
  }
  if (TlsContext::load(config.etcd.ca, config.tls.certificate, config.tls.key)) {
    return fail(Error::Kind::kInvalid,
                "etcd needs a CA of its own: with the fleet's, any host could write to it");
  }
  return {};
}

Result<> serve(const std::filesystem::path& file) {
  // Threads inherit the signal mask, so this comes before the first log line.
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGTERM);
  sigaddset(&stop_signals, SIGINT);
  ::pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  rlimit descriptors{};
  ::getrlimit(RLIMIT_NOFILE, &descriptors);
  descriptors.rlim_cur = descriptors.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &descriptors);

  PlannerConfig config = PF_TRY(load_planner_config(file));
  log::set_level(config.log_level);
  Credentials own = PF_TRY(Credentials::load(config.tls));
  Credentials for_etcd = PF_TRY(Credentials::load(config.etcd));
  PF_TRY(check_identities(config, own));

  Etcd store = PF_TRY(Etcd::connect(for_etcd, config.etcd.members));
  Office office(config, std::move(store), own.key);
  std::unique_ptr<Server> server = PF_TRY(Server::start(config, own, office));
  std::unique_ptr<FleetLock> fleet_lock = PF_TRY(FleetLock::start(config, office));
  log::info("ready", {{"version", PAGEFERRY_VERSION}, {"cell", config.cell}});

  int signal = 0;
  ::sigwait(&stop_signals, &signal);
  log::info("stopping", {{"signal", signal}});
  office.resign();
  return {};
}

}  // namespace
}  // namespace pageferry::fleet

int main(int argc, char** argv) {
  using namespace pageferry;
  std::filesystem::path config;
  CLI::App app("Drains the hosts of one cell, and gives them turns to reboot.",
               "pageferry-planner");
  app.set_version_flag("--version", "pageferry-planner " PAGEFERRY_VERSION);
  app.add_option("--config", config, "The TOML configuration")->required()->type_name("FILE");
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : fleet::kExitInvalid;
  }
  Result<> result = fleet::serve(config);
  if (!result) log::error("cannot start", {{"error", result.error().message}});
  log::flush();
  if (result) return 0;
  return result.error().kind == Error::Kind::kInvalid ? fleet::kExitInvalid : fleet::kExitFailed;
}

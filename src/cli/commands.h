#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/units.h"
#include "cli/exit_code.h"
#include "cli/fleet/options.h"
#include "pageferry/v1/agent.pb.h"

namespace pageferry::cli {

// The command line, parsed. docs/cli.md says what each option means.
struct Options {
  std::optional<std::string> socket;
  bool json = false;

  std::string target;  // A VM, a migration or a host, as the command has it.

  std::vector<std::string> command;
  bool incoming = false;
  std::string from;

  std::string to;
  uint16_t bulk_port = 0;
  std::string destination_name;
  std::optional<uint32_t> precopy_passes;
  bool lend_pages = false;
  bool verify = false;
  std::optional<v1::PostcopyCap> postcopy_cap;
  Rate max_rate;  // Zero is none.
  bool detach = false;
  bool dry_run = false;
  Duration sample_time = 4s;
  bool watch = false;
  Duration patience = 60s;
  bool vms = false;
  bool yes = false;
  bool destination_is_powered_off = false;
  bool not_running_elsewhere = false;
  bool not_started_elsewhere = false;
  bool source_is_powered_off = false;
  std::string output;
  std::string trace;

  std::filesystem::path config = "/etc/pageferry/agent.toml";
  bool insecure_no_tls = false;
  bool undo = false;

  std::filesystem::path dir;
  std::vector<std::string> also;

  FleetOptions fleet;
};

// Each command prints its own result. A Failure is left for the caller to print.
using Exit = OrFailure<ExitCode>;

Exit run(const Options& options);
Exit migrate(const Options& options);
Exit status(const Options& options);
Exit list(const Options& options);
Exit write_report(const Options& options);
Exit print_explanation(const Options& options);
Exit cancel(const Options& options);
Exit postcopy(const Options& options);
Exit max_rate(const Options& options);
Exit abandon(const Options& options);
Exit take_over(const Options& options);
Exit take_back(const Options& options);
Exit retry(const Options& options);
Exit check(const Options& options);
Exit adopt(const Options& options);
Exit certs_ca(const Options& options);
Exit certs_host(const Options& options);
Exit certs_operator(const Options& options);
Exit certs_planner(const Options& options);
Exit certs_revoke(const Options& options);

}  // namespace pageferry::cli

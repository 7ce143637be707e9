#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/display.h"
#include "cli/text.h"
#include "net/certs.h"

namespace pageferry::cli {
namespace {

ExitCode report(const Options& options, const std::string& name, std::string_view advice) {
  std::string certificate = options.dir / (name + ".crt");
  std::string key = options.dir / (name + ".key");
  print(options.json ? json_line({{"certificate", certificate}, {"key", key}})
                     : fmt::format("Wrote {} and {}.\n{}\n", certificate, key, advice));
  return ExitCode::kOk;
}

}  // namespace

Exit certs_ca(const Options& options) {
  PF_TRY(make_ca(options.dir));
  return report(options, "ca",
                fmt::format("Keep ca.key off the hosts. Next, for each host: "
                            "pageferry certs host NAME --dir {}",
                            options.dir.native()));
}

Exit certs_host(const Options& options) {
  PF_TRY(make_host_certificate(options.dir, options.target, options.also));
  return report(options, options.target,
                fmt::format("Copy them to /etc/pageferry on {} as host.crt and host.key, along "
                            "with ca.crt.\nThe agent's user must be able to read all three.",
                            options.target));
}

Exit certs_operator(const Options& options) {
  PF_TRY(make_operator_certificate(options.dir, options.target));
  return report(options, options.target + ".operator",
                "They last for 90 days. Name them under [tls] in that operator's fleet.toml.");
}

Exit certs_planner(const Options& options) {
  PF_TRY(make_planner_certificate(options.dir, options.target, options.also));
  return report(
      options, options.target + ".planner",
      "Copy them to /etc/pageferry on each of the cell's planners as planner.crt and "
      "planner.key, along with ca.crt.\nThe planner's user must be able to read all three.");
}

Exit certs_revoke(const Options& options) {
  PF_TRY(revoke_certificate(options.dir, options.target));
  std::string list = options.dir / "ca.crl";
  print(options.json
            ? json_line({{"crl", list}})
            : fmt::format("Wrote {}.\nCopy it to every host, planner and operator, name it "
                          "as tls.crl, and reload the daemons.\n",
                          list));
  return ExitCode::kOk;
}

}  // namespace pageferry::cli

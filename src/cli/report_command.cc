#include <fstream>

#include "agent/config/config.h"
#include "cli/client.h"
#include "cli/commands.h"
#include "cli/display.h"
#include "cli/report/page.h"
#include "cli/text.h"

namespace pageferry::cli {

Exit write_report(const Options& options) {
  Client client(options.socket.value_or(Config::Local().api_socket));
  v1::MigrationReport report = PF_TRY(client.report(options.target));
  std::string content = options.json ? json_line(report) : report_page(report);
  if (options.output == "-" || (options.json && options.output.empty())) {
    print(content);
    return ExitCode::kOk;
  }

  std::string path = options.output;
  if (path.empty()) path = fmt::format("migration-{}.html", report.migration().id());
  std::ofstream file(path);
  if (!(file << content << std::flush)) {
    return give_up(ExitCode::kError, "writing {}: {}; name another file with --output", path,
                   std::generic_category().message(errno));
  }
  if (!options.json) print(fmt::format("Wrote {}.\n", path));
  return ExitCode::kOk;
}

}  // namespace pageferry::cli

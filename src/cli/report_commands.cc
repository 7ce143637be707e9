#include <fstream>
#include <thread>

#include "agent/config/config.h"
#include "cli/client.h"
#include "cli/commands.h"
#include "cli/display.h"
#include "cli/explain/explain.h"
#include "cli/report/page.h"
#include "cli/text.h"
#include "os/wait.h"

namespace pageferry::cli {
namespace {

// A peer that is there tells its half within moments of the end. The agent waits for 10 s.
constexpr Duration kDebriefWait = 12s;
constexpr Duration kSilentWait = 1s;
constexpr Duration kAskingInterval = 20ms;

using Heard = bool (v1::Debrief::*)() const;

// Just after the end, it waits for what is to be `heard` from the peer.
OrFailure<v1::MigrationReport> fetch_report(Client& client, const std::string& target,
                                            Heard heard) {
  v1::MigrationReport report = PF_TRY(client.report(target));
  Instant deadline = now() + kDebriefWait;
  Instant tell_at = now() + kSilentWait;
  while (has_ended(report.migration()) && report.debrief_is_pending() &&
         !(report.recording().debrief().*heard)() && now() < deadline) {
    if (now() >= tell_at) {
      tell_at = kNever;
      fmt::print(stderr, "Waiting a few seconds for {} to tell its half.\n",
                 report.migration().peer());
    }
    std::this_thread::sleep_for(kAskingInterval);
    report = PF_TRY(client.report(report.migration().id()));
  }
  return report;
}

OrFailure<void> write_file(const std::string& path, const std::string& content,
                           std::string_view option) {
  std::ofstream file(path);
  if (file << content << std::flush) return {};
  return give_up(ExitCode::kError, "writing {}: {}; name another file with {}", path,
                 std::generic_category().message(errno), option);
}

}  // namespace

Exit write_report(const Options& options) {
  Client client(options.socket.value_or(Config::Local().api_socket));
  v1::MigrationReport report =
      PF_TRY(fetch_report(client, options.target, &v1::Debrief::heard_facts));
  std::string content = options.json ? json_line(report) : report_page(report);
  if (options.output == "-" || (options.json && options.output.empty())) {
    print(content);
    return ExitCode::kOk;
  }

  std::string path = options.output;
  if (path.empty()) path = fmt::format("migration-{}.html", report.migration().id());
  PF_TRY(write_file(path, content, "--output"));
  if (!options.json) print(fmt::format("Wrote {}.\n", path));
  return ExitCode::kOk;
}

Exit print_explanation(const Options& options) {
  Client client(options.socket.value_or(Config::Local().api_socket));
  bool traces_too = !options.trace.empty();
  v1::MigrationReport report = PF_TRY(fetch_report(
      client, options.target, traces_too ? &v1::Debrief::heard_trace : &v1::Debrief::heard_facts));
  v1::Explanation explanation = explain(report);
  if (traces_too) {
    v1::Traces traces = PF_TRY(client.traces(report.migration().id()));
    PF_TRY(write_file(options.trace, trace_json(report, traces), "--trace"));
    note_missing_events(report, traces, explanation);
  }
  print(options.json ? json_line(explanation) : explanation_text(explanation));
  if (traces_too && !options.json) {
    print(fmt::format("\nWrote {}, which https://ui.perfetto.dev opens.\n", options.trace));
  }
  return ExitCode::kOk;
}

}  // namespace pageferry::cli

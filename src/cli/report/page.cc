#include "cli/report/page.h"

#include <fmt/chrono.h>

#include "agent/observing/recorder.h"
#include "cli/explain/explain.h"
#include "cli/report/parts.h"
#include "cli/report/style.h"
#include "cli/text.h"

namespace pageferry::cli {
namespace {

Html header(const v1::MigrationReport& report) {
  const v1::Migration& m = report.migration();
  uint64_t page_bytes = report.recording().page_bytes();
  Html header = html(
      "<h1>{} <b class='badge {}'>{}</b></h1>"
      "<p class=lead>{}{} &middot; {} &middot; started {} UTC &middot; migration {}</p>",
      route_of(m),
      m.runs_twice() ? "lost"
      : has_ended(m) ? state_of(m)
                     : "",
      state_of(m), format_size(m.memory_bytes()),
      page_bytes > 0 ? fmt::format(" on {} pages", whole(format_size(page_bytes))) : "",
      m.tls() ? "TLS" : "not encrypted",
      fmt::format("{:%F %T}", fmt::gmtime(std::time_t{m.started_unix_ms() / 1000})), m.id());
  if (!m.reason().empty()) header += html("<p class=alert>{}</p>", m.reason());
  if (!m.waiting_for().empty()) {
    header += html("<p class=alert>It is waiting for {}.</p>", m.waiting_for());
  }
  if (m.cap_overrun()) header += html("<p class=alert>Postcopy has overrun its cap.</p>");
  if (m.has_postcopy_forecast_s())
    header += html("<p class=lead>Forecast: {}.</p>", forecast_of(m));
  if (m.has_throttle()) header += html("<p class=lead>Throttle: {}.</p>", throttle_of(m));
  if (m.saved_bytes() > 0)
    header += html("<p class=lead>Deltas saved {}.</p>", format_size(m.saved_bytes()));
  if (m.has_lending()) header += html("<p class=lead>Lent: {}.</p>", lending_of(m.lending()));
  return header;
}

Html tile(std::string_view name, std::string_view value, std::string_view detail) {
  return html("<div>{}<strong>{}</strong><small>{}</small></div>", name, value, detail);
}

// The recording goes first, because it also has what was counted before a restart.
Html tiles(const v1::MigrationReport& report) {
  const v1::Migration& m = report.migration();
  const v1::Facts& facts = report.recording().facts();
  const v1::DestinationFacts& faults = facts.destination();
  auto time = [](double s) { return s > 0 ? seconds(s) : "none"; };
  auto either = [](uint64_t ns, double ms) {
    return ns > 0 ? static_cast<double>(ns) / 1e9 : ms / 1e3;
  };
  uint64_t sent =
      std::max(m.transferred_bytes(), last_sample(report.recording()).transferred_bytes());

  Html tiles = tile(has_ended(m) ? "Total" : "So far", time(m.total_s()),
                    fmt::format("{} precopy {}", m.passes(), m.passes() == 1 ? "pass" : "passes"));
  tiles += tile("Blackout", m.blackout_is_unknown() ? "unknown" : time(m.blackout_ms() / 1e3),
                m.blackout_is_at_least() ? "at least" : "from stop to resume");
  tiles += tile("Postcopy", time(m.postcopy_s()), "on two hosts");
  tiles += tile("Fault p99", time(either(faults.p99_ns(), m.faults().p99_ms())),
                fmt::format("of {} faults", std::max(faults.faults(), m.faults().count())));
  tiles +=
      tile("Slowest fault", time(either(faults.max_ns(), m.faults().max_ms())), "of those served");
  tiles += tile("Stall", facts.has_destination() ? time(either(faults.stall_ns(), 0)) : "unknown",
                "of all threads");
  tiles += tile(
      "Sent", format_size(sent),
      fmt::format("at {}", format_rate({static_cast<double>(sent) / std::max(m.total_s(), 1e-3)})));
  return html("<div class=tiles>{}</div>", tiles);
}

Html card(std::string_view title, const Html& content) {
  return html("<section><h2>{}</h2>{}</section>\n", title, content);
}

Html pair(const Html& left, const Html& right) {
  return html("<div class=pair>{}{}</div>", left, right);
}

}  // namespace

std::string report_page(const v1::MigrationReport& report) {
  const v1::Recording& recording = report.recording();
  v1::Explanation explanation = explain(report);
  Html cards = card("Timeline", timeline_chart(report, explanation));
  cards += card("Where the time of the slowest faults went", slow_faults_table(explanation));
  cards += pair(card("Steps of the blackout", blackout_table(explanation.blackout())),
                card("The link, and why it idled", link_table(explanation)));
  cards += card("Passes", passes_table(explanation));
  cards += pair(card("Fault latency", latency_chart(recording)),
                card("Worst-hit threads", worst_hit_table(recording.facts().destination())));
  cards += pair(card("The two sides", sides_table(report)),
                card("Cuts and recoveries", cuts_table(recording)));
  return html(
             "<!DOCTYPE html>\n<html lang=en><meta charset=utf-8>\n"
             "<meta http-equiv=Content-Security-Policy "
             "content=\"default-src 'none'; style-src 'unsafe-inline'\">\n"
             "<meta name=viewport content='width=device-width'>\n"
             "<title>{} &middot; pageferry</title>\n<style>{}</style>\n"
             "<main>{}\n{}\n{}\n{}</main></html>\n",
             route_of(report.migration()), Html{kStyle}, header(report), tiles(report),
             verdicts_list(explanation), cards)
      .markup;
}

}  // namespace pageferry::cli

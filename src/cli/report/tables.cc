#include "cli/report/parts.h"
#include "cli/text.h"

namespace pageferry::cli {
namespace {

std::string rate(uint64_t bytes_per_s) { return format_rate({static_cast<double>(bytes_per_s)}); }

Html fact(std::string_view name, std::string_view value) {
  return html("<tr><td>{}<td class=n>{}", name, value);
}

Html source_facts(const v1::SourceFacts& facts) {
  auto time = [](uint64_t ns) { return ns > 0 ? nanoseconds(ns) : "unknown"; };
  Html rows = fact("Link, as configured", rate(facts.link_bytes_per_s()));
  rows += fact("Shortest round trip", time(facts.round_trip_ns()));
  rows += fact("Memory examined", format_size(facts.examined_bytes()));
  rows += fact("Dirty rate", facts.has_dirty_bytes_per_s() ? rate(facts.dirty_bytes_per_s())
                                                           : "needs two passes");
  return rows;
}

Html destination_facts(const v1::DestinationFacts& facts) {
  Html rows = fact("Faults served", std::to_string(facts.faults()));
  rows += fact("Median fault", facts.faults() > 0 ? nanoseconds(facts.p50_ns()) : "none");
  rows += fact("Threads that waited", std::to_string(facts.threads()));
  rows += fact("Most at once", std::to_string(facts.most_waiting()));
  return rows;
}

}  // namespace

Html worst_hit_table(const v1::DestinationFacts& facts) {
  using Thread = v1::DestinationFacts::Thread;
  const Thread& workers = facts.kernel_workers();
  uint64_t worst = workers.stall_ns();
  for (const Thread& thread : facts.worst_hit()) worst = std::max(worst, thread.stall_ns());
  auto row = [&](const Html& name, const Thread& thread) {
    double share =
        static_cast<double>(thread.stall_ns()) / std::max(static_cast<double>(worst), 1.0);
    return html(
        "<tr><td>{}<td class=meter><i style='width:{:.0f}%'></i>"
        "<td class=n>{}<td class=n>{}<td class=n>{}",
        name, 100 * share, nanoseconds(thread.stall_ns()), thread.waits(),
        nanoseconds(thread.longest_ns()));
  };

  Html rows, remark;
  if (facts.has_kernel_workers()) {
    rows = row(html("kernel workers"), workers);
    remark =
        note("Under KVM, the kernel's workers wait in place of vCPUs, and do not say of which.");
  }
  for (const Thread& thread : facts.worst_hit()) {
    std::string_view name = thread.name().empty() ? std::string_view("thread") : thread.name();
    rows += row(html("{} <small>{}</small>", name, thread.id()), thread);
  }
  if (rows.markup.empty()) return note("No thread is known to have waited.");
  return html(
      "<table><tr><th>Thread<th><th class=n>Stall<th class=n>Waits<th class=n>Longest{}</table>{}",
      rows, remark);
}

Html cuts_table(const v1::Recording& recording) {
  if (recording.cuts().empty()) return note("None was recorded on this host.");
  // A migration can finish without some of its lanes. The page's heading says whether it did.
  Html unrecovered =
      recording.complete() ? html("until the end") : html("<b class=lost>still down</b>");
  Html rows;
  for (const v1::Cut& cut : recording.cuts()) {
    std::string what =
        cut.kind() == v1::Cut::KIND_RESTART
            ? "This host's agent restarted"
            : fmt::format("{} {} {} down", cut.lanes(), word_of(v1::Cut::Kind_Name(cut.kind())),
                          cut.lanes() == 1 ? "lane" : "lanes");
    rows += html("<tr><td>{}<td>{}<td class=n>{}<td class=n>{}", nanoseconds(cut.from_ns()), what,
                 nanoseconds(cut.until_ns() - cut.from_ns()),
                 cut.recovered() ? html("<b class=completed>recovered</b>") : unrecovered);
  }
  return html("<table><tr><th>At<th>What<th class=n>For<th>{}</table>", rows);
}

Html sides_table(const v1::MigrationReport& report) {
  const v1::Facts& facts = report.recording().facts();
  auto side = [&](std::string_view name, v1::Role role, bool known, const Html& rows) {
    const v1::Migration& migration = report.migration();
    return html("<table><tr><th colspan=2>{} <small>{}</small>{}</table>", name,
                migration.role() == role ? "this host" : migration.peer(),
                known ? rows : fact("Nothing is known.", ""));
  };
  return html("<div class=sides>{}{}</div>",
              side("Source", v1::ROLE_SOURCE, facts.has_source(), source_facts(facts.source())),
              side("Destination", v1::ROLE_DESTINATION, facts.has_destination(),
                   destination_facts(facts.destination())));
}

}  // namespace pageferry::cli

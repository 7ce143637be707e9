#pragma once

#include <algorithm>

#include "base/units.h"
#include "cli/report/html.h"
#include "pageferry/v1/agent.pb.h"
#include "pageferry/v1/explanation.pb.h"

// The parts of a report's page. Half of the facts are a peer's word, so none may count on them to
// be small, in order or consistent.
namespace pageferry::cli {

Html timeline_chart(const v1::MigrationReport& report, const v1::Explanation& explanation);
Html latency_chart(const v1::Recording& recording);

Html worst_hit_table(const v1::DestinationFacts& facts);
Html cuts_table(const v1::Recording& recording);
Html sides_table(const v1::MigrationReport& report);

Html verdicts_list(const v1::Explanation& explanation);
Html slow_faults_table(const v1::Explanation& explanation);
Html blackout_table(const v1::Explanation::Account& blackout);
Html link_table(const v1::Explanation& explanation);
Html passes_table(const v1::Explanation& explanation);

inline std::string nanoseconds(uint64_t time) {
  return format_duration(Duration(std::min<uint64_t>(time, INT64_MAX)));
}

// For a figure that is exact: "2.00 MiB" becomes "2 MiB".
inline std::string whole(std::string figure) {
  size_t point = figure.find('.');
  return point == figure.npos ? figure : figure.erase(point, figure.find(' ') - point);
}

inline Html note(std::string_view text) { return html("<p class=note>{}</p>", text); }

}  // namespace pageferry::cli

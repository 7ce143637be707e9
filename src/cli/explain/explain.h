#pragma once

#include <string>

#include "pageferry/v1/agent.pb.h"
#include "pageferry/v1/explanation.pb.h"

// Half of a report is a peer's word, so nothing in this folder may count on its figures to be
// small, in order or consistent.
namespace pageferry::cli {

// Joins what the two hosts have recorded, and says what stands out. Its size is bounded, and all
// its texts are printable.
v1::Explanation explain(const v1::MigrationReport& report);

// Adds to what is missing, for an operator who has asked for the trace too.
void note_missing_events(const v1::MigrationReport& report, const v1::Traces& traces,
                         v1::Explanation& explanation);

// About one screen, which ends in a newline.
std::string explanation_text(const v1::Explanation& explanation);

// Both hosts' events on the source's clock, in the Trace Event Format that Perfetto opens.
std::string trace_json(const v1::MigrationReport& report, const v1::Traces& traces);

}  // namespace pageferry::cli

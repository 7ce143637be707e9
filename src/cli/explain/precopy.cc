#include <fmt/core.h>

#include <ranges>

#include "cli/explain/topics.h"
#include "cli/text.h"

namespace pageferry::cli {
namespace {

using Pass = v1::Pass;
using Passes = v1::Explanation::Passes;

constexpr size_t kMostEntries = 64;
// A decision gets a verdict if it led to this much precopy or postcopy.
constexpr double kMattersMs = 1000;
constexpr double kStandsOut = 0.5;

constexpr std::string_view kTooBusy =
    "For less postcopy, move the VM when it writes less, or slow its guest: with --max-postcopy, "
    "or for a domain with virsh's --auto-converge.";
constexpr std::string_view kRaiseTheCap =
    "Raise --max-postcopy or the manager's downtime, or end precopy with `pageferry postcopy`.";

constexpr Phrase kDecisions[] = {
    {Pass::DECISION_UNSPECIFIED, "not finished"},
    {Pass::DECISION_VARIOUS, "went on for various reasons"},
    {Pass::DECISION_TOO_EARLY, "went on: too long to fit the pause"},
    {Pass::DECISION_SHRINKING, "went on: what was left kept shrinking"},
    {Pass::DECISION_GAINS_LITTLE, "went on: it gained little, but was cheap"},
    {Pass::DECISION_SETTING_ASIDE, "went on, leaving out memory that is always rewritten"},
    {Pass::DECISION_PUTTING_BACK, "went on, with the memory that was left out"},
    {Pass::DECISION_LAP, "went on, close behind a writer that cycles"},
    {Pass::DECISION_LOG_BROKE, "went on: the dirty log had failed",
     "The VMM's log says why. See \"A dirty log that is not used\" in the runbook."},
    {Pass::DECISION_MORE_ORDERED, "went on: --precopy-passes asks for more",
     "Leave out --precopy-passes, and the agent stops when passes no longer pay."},
    {Pass::DECISION_OVER_CAP, "went on: postcopy would overrun its cap", kRaiseTheCap},
    {Pass::DECISION_OVER_DOWNTIME, "went on: the rest would overrun the allowed downtime",
     "Have the VM's manager allow more downtime, or postcopy."},
    {Pass::DECISION_THROTTLED, "went on, slowing the guest to meet a cap", kRaiseTheCap},
    {Pass::DECISION_OTHER_POSTCOPY, "went on: another VM was in postcopy",
     "Move fewer VMs over this link at once."},
    {Pass::DECISION_LINK_HALF_DOWN, "waited: half of the link was down",
     "See that both link.urgent_port and link.bulk_port can be reached."},
    {Pass::DECISION_FITS_PAUSE, "ended: the rest would fit the pause"},
    {Pass::DECISION_NEXT_WOULD_FIT, "ended: the next pass would fit the pause"},
    {Pass::DECISION_STOPPED_SHRINKING, "ended: the guest wrote as fast as passes sent", kTooBusy},
    {Pass::DECISION_BOUND_BY_COMPARING, "ended: comparing would take as long again",
     "Raise threads.hashing on the source, or use a VMM that has a dirty log."},
    {Pass::DECISION_BUDGET_SPENT, "ended: passes had long gained little", kTooBusy},
    {Pass::DECISION_GROWING, "ended: passes kept growing", kTooBusy},
    {Pass::DECISION_LAP_OVER, "ended: the rest was as small as it would get", kTooBusy},
    {Pass::DECISION_ORDERED, "ended: postcopy was ordered",
     "For less postcopy, order it later, or leave the moment to the agent."},
    {Pass::DECISION_FIXED_COUNT, "ended: --precopy-passes asks for no more",
     "For less postcopy, leave out --precopy-passes."},
    {Pass::DECISION_MEETS_CAP, "ended: postcopy would now fit its cap"},
    {Pass::DECISION_FITS_DOWNTIME, "ended: the rest would fit the allowed downtime"},
};
const Vocabulary kWords(kDecisions, Pass::Decision_descriptor);

void fold(const Pass& pass, v1::Explanation& into) {
  std::string decision = kWords.keyword(pass.decision());
  if (into.passes().empty() || into.passes().rbegin()->decision() != decision) {
    Passes& begun = *into.add_passes();
    begun.set_first(pass.number());
    begun.set_decision(decision);
    begun.set_text(std::string(kWords.phrase(pass.decision()).text));
  }
  Passes& run = *into.mutable_passes()->rbegin();
  run.set_count(run.count() + pass.count());
  run.set_total_ms(run.total_ms() + to_ms(pass.length_ns()));
  run.set_sent_bytes(run.sent_bytes() + static_cast<double>(pass.sent_bytes()));
  run.set_compared_bytes(run.compared_bytes() + static_cast<double>(pass.compared_bytes()));
  if (pass.cut_short()) run.set_text(run.text() + ", in mid-pass");
  if (double ms = to_ms(pass.half_down_ns()); ms > 0)
    run.set_text(fmt::format("{}, after {} with half of the link down", run.text(), time_of(ms)));
}

void judge(const Part& decision, const std::string& text, v1::Explanation& into) {
  std::string_view advice = kWords.advice_on(decision);
  if (!advice.empty()) add_verdict(into, "precopy", decision, text, advice);
}

}  // namespace

std::string_view text_of(Pass::Decision decision) { return kWords.phrase(decision).text; }

void explain_precopy(const v1::MigrationReport& report, v1::Explanation& into) {
  // A pass is owed to what was decided after the one before.
  Tally owed;
  Pass::Decision before = Pass::DECISION_TOO_EARLY;
  const auto& passes = report.recording().facts().source().passes();
  for (const Pass& pass : passes | std::views::take(kMostEntries)) {
    fold(pass, into);
    kWords.add(owed, pass.count() > 1 ? pass.decision() : before, to_ms(pass.length_ns()));
    kWords.add(owed, Pass::DECISION_LINK_HALF_DOWN, to_ms(pass.half_down_ns()));
    before = pass.decision();
  }

  if (Part most = owed.in_order().largest();
      most.ms() >= kMattersMs && most.share() >= kStandsOut) {
    judge(most, fmt::format("For {}, precopy {}.", time_of(most.ms()), most.text()), into);
  }
  if (double postcopy_s = report.migration().postcopy_s(); postcopy_s * 1e3 >= kMattersMs) {
    Part ending;
    ending.set_cause(kWords.keyword(before));
    judge(ending,
          fmt::format("Postcopy took {}, after precopy {}.", seconds(postcopy_s), text_of(before)),
          into);
  }
}

}  // namespace pageferry::cli

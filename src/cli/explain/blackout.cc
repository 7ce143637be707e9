#include <fmt/core.h>

#include <optional>

#include "agent/observing/critical_path.h"
#include "cli/explain/topics.h"

namespace pageferry::cli {
namespace {

using Step = v1::Step;

// Precopy aims for 40 ms by default, and the VMMs add to that.
constexpr double kLongMs = 100;
constexpr double kStandsOut = 0.5;
// Status knows the other host's edge of the blackout only so well.
constexpr double kEdgeMs = 20;

constexpr std::string_view kBusySource =
    "The source's VMM was busy or did not run. See whether that host is short of cores, and read "
    "the VMM's log.";
constexpr std::string_view kBusyDestination =
    "The destination's VMM was busy or did not run. See whether that host is short of cores, and "
    "read the VMM's log.";
constexpr std::string_view kSlowStorage =
    "The VM has many disks, or their storage is slow to answer that host.";
constexpr std::string_view kAskTheOther = "Run `pageferry explain` on the other host too.";

constexpr Phrase kSteps[] = {
    {Step::KIND_UNEXPLAINED, "unexplained", "Look at the pause with --trace FILE."},
    {Step::KIND_PAUSE_COMMAND, "commanding the source's VMM", kBusySource},
    {Step::KIND_PAUSE_QUEUED, "waiting for the source's VMM to begin the pause", kBusySource},
    {Step::KIND_VMM_PREPARE, "the VMM getting ready, while the guest still ran"},
    {Step::KIND_VMM_PAUSE, "the VMM stopping vCPUs and I/O",
     "That includes draining and flushing its disks, so look at the VM's storage."},
    {Step::KIND_SOURCE_MANAGER, "waiting for the VM's manager at the source",
     "Under libvirt that is libvirtd there, which first finishes the disks that it copies. Read "
     "its log."},
    {Step::KIND_SOURCE_DISK_CHECK, "the source checking the VM's disks", kSlowStorage},
    {Step::KIND_FENCE_MARK, "the source marking the fence", kSlowStorage},
    {Step::KIND_DESTINATION_DISK_CHECK, "the destination checking the VM's disks", kSlowStorage},
    {Step::KIND_TAKING_DISKS, "the destination's VMM taking the VM's disks", kSlowStorage},
    {Step::KIND_VMM_SAVE, "the VMM saving its devices",
     "The VMM was slow: read its log, and see whether the VM has devices that it does not need. "
     "QEMU also lets go of its disks here, so look at the VM's storage."},
    {Step::KIND_VMM_COLLECT, "the VMM handing in its dirty log",
     "That grows with the VM's size and its vCPUs. See whether the source is short of cores."},
    {Step::KIND_LAST_SCAN, "finding what was written",
     "See that `pageferry status` on the source says that tracking is the dirty log, and that its "
     "agent has cores."},
    {Step::KIND_SENDING_STATE, "sending the VM's state",
     "The state is large, or the link was slow or cut. `pageferry report` lists the cuts."},
    {Step::KIND_TELLING_CLEAN, "telling which memory is clean",
     "Lower migration.max_blackout on the source, for more faults instead."},
    {Step::KIND_REST_OF_MEMORY, "sending the rest of memory",
     "Lower migration.max_blackout on the source, or the downtime that the VM's manager allows, "
     "for postcopy instead."},
    {Step::KIND_MANAGER, "waiting for the VM's manager",
     "It was slow to claim the VM. Under libvirt, read libvirtd's log on both hosts."},
    {Step::KIND_HANDOVER, "handing over",
     "That should take one round trip. The link was cut, or an agent was away or did not run: "
     "`pageferry report` lists the cuts."},
    {Step::KIND_LOAD_COMMAND, "commanding the destination's VMM to load", kBusyDestination},
    {Step::KIND_LOAD_QUEUED, "waiting for the destination's VMM to begin loading",
     kBusyDestination},
    {Step::KIND_VMM_LOAD, "the VMM loading its devices",
     "The destination's VMM was slow: read its log, and see whether that host is short of cores."},
    {Step::KIND_RESUME_COMMAND, "commanding the destination's VMM to resume", kBusyDestination},
    {Step::KIND_RESUME_QUEUED, "waiting for the destination's VMM to begin resuming",
     kBusyDestination},
    {Step::KIND_VMM_RESUME, "the VMM resuming the VM",
     "That includes taking over its disks. Read the VMM's log, and look at the VM's storage."},
    {Step::KIND_LOAD_FAULTS, "the VMM waiting for memory while it loaded",
     "It touched memory that had yet to arrive, and needed whole pages. Use smaller pages, or for "
     "a VM without a manager leave less for postcopy with --max-postcopy."},
    {Step::KIND_SENDING_AND_LOADING, "sending and loading the VM's state", kAskTheOther},
    {Step::KIND_WAITING_FOR_SOURCE, "waiting for the source's word", kAskTheOther},
    {Step::KIND_EARLIER_ATTEMPTS, "attempts that failed, and waiting for `retry`",
     "The source's VMM died with the VM paused. Read its log, and both agents'."},
};
const Vocabulary kWords(kSteps, Step::Kind_descriptor);

bool has_restarted(const v1::Facts& facts) {
  return facts.source().restarted() || facts.destination().restarted();
}

// Steps are lost with an agent or a disk, and the rest are then laid as close as they can have
// been.
bool may_lack_steps(const v1::Recording& recording, const v1::CriticalPath& path) {
  return !path.complete() || !path.has_source() || !path.has_destination() ||
         !recording.debrief().heard_facts() || has_restarted(recording.facts());
}

// Status has the figure, and the steps only account for it. It has none that is whole if its host
// lacks an edge. And old records have one without the resume, as steps that are sure can show.
std::optional<double> length_of(const v1::Migration& m, double in_sure_steps_ms) {
  if (m.blackout_ms() == 0 || m.blackout_is_at_least() ||
      m.blackout_ms() + kEdgeMs < in_sure_steps_ms)
    return {};
  return m.blackout_ms();
}

// Status can count this much that is no step's. It takes word of the stop to have travelled for
// half of the round trip that was known then, and it ends when the agent hears of the resume.
double surplus_ms(const v1::Facts& facts, const v1::CriticalPath& path) {
  const v1::SourceFacts& source = facts.source();
  double ms = to_ms(std::max(source.round_trip_ns(), source.round_trip_at_pause_ns()) / 2);
  for (const Step& step : path.recorded()) {
    if (step.kind() == Step::KIND_RESUME_COMMAND && step.until_ns() > path.length_ns())
      ms += to_ms(step.until_ns() - path.length_ns());
  }
  return ms;
}

// What went before the guest's stop is shown too, and is no part of the length.
Account with_preparing(const Account& blackout, const Tally& preparing) {
  Account account = blackout;
  account.clear_parts();
  const Account before = preparing.in_order();
  for (const Part& part : before.parts()) {
    *account.add_parts() = part;
    account.mutable_parts()->rbegin()->clear_share();
  }
  account.mutable_parts()->MergeFrom(blackout.parts());
  return account;
}

}  // namespace

std::string_view text_of(Step::Kind kind) { return kWords.phrase(kind).text; }

void explain_blackout(const v1::MigrationReport& report, v1::Explanation& into) {
  const v1::Migration& migration = report.migration();
  Tally preparing, stopped;
  v1::CriticalPath path = critical_path(report.recording().facts());
  for (const Step& step : path.steps()) {
    kWords.add(step.kind() == Step::KIND_VMM_PREPARE ? preparing : stopped, step.kind(),
               to_ms(step.until_ns() - step.from_ns()));
  }
  if (path.steps().empty()) return void(into.mutable_blackout());
  bool is_in_doubt = may_lack_steps(report.recording(), path);
  bool has_arrived = migration.phase() == v1::PHASE_POSTCOPY ||
                     migration.outcome() == v1::OUTCOME_COMPLETED || path.complete();
  std::optional<double> length =
      length_of(migration, has_restarted(report.recording().facts()) ? 0 : stopped.total_ms());
  double missed = is_in_doubt && has_arrived ? length.value_or(0) - stopped.total_ms() : 0;
  if (missed > kEdgeMs + surplus_ms(report.recording().facts(), path)) {
    add_gap(into, "blackout_steps",
            fmt::format("This host has no steps for {} of the blackout. Ask the other host.",
                        time_of(missed)));
  }
  if (length) stopped.fit_to(*length);
  const Account blackout = stopped.in_order();
  *into.mutable_blackout() = with_preparing(blackout, preparing);
  if (is_in_doubt && (migration.blackout_is_unknown() || migration.blackout_is_at_least())) {
    into.mutable_blackout()->clear_total_ms();
    return add_gap(into, "blackout_length",
                   "This host does not know how long the blackout was, and may lack some of its "
                   "steps. Ask the other host.");
  }

  const Part& largest = blackout.largest();
  if (blackout.total_ms() < kLongMs || largest.share() < kStandsOut) return;
  add_verdict(
      into, "blackout", largest,
      fmt::format("The blackout took {}, and {} of that was {}.",
                  time_of(into.blackout().total_ms()), time_of(largest.ms()), largest.text()),
      2 * missed > blackout.total_ms() ? kAskTheOther : kWords.advice_on(largest));
}

}  // namespace pageferry::cli

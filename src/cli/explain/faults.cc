#include <fmt/core.h>

#include <ranges>

#include "base/fault_floor.h"
#include "base/limits.h"
#include "cli/explain/topics.h"

namespace pageferry::cli {
namespace {

using Slow = v1::SlowFault;

constexpr size_t kMostFaults = 10;
// Quicker faults keep promise 3, and need no verdict.
constexpr double kSlowMs = 5;
constexpr double kStandsOut = 0.5;

constexpr Phrase kCauses[] = {
    {Slow::CAUSE_UNEXPLAINED, "unexplained",
     "See what is missing below, if anything. Otherwise look at the faults with --trace FILE."},
    {Slow::CAUSE_ASKING, "asking",
     "The agents were slow to pass requests on. Run `pageferry check` on both hosts, and see "
     "that threads.realtime is on."},
    {Slow::CAUSE_BEHIND_FAULTS, "behind other faults",
     "More pages were wanted at once than the link could carry. Move fewer VMs at once. A VM "
     "without a manager can also take --max-postcopy or --lend-pages."},
    {Slow::CAUSE_BEHIND_BULK, "behind bulk",
     "Lower link.bulk_ahead if it was raised, and see that link.rate is no more than the link "
     "carries."},
    {Slow::CAUSE_COMPARING, "comparing",
     "Raise threads.hashing on the source. If `pageferry status` there says that tracking is not "
     "the dirty log, mend that first: see the runbook."},
    {Slow::CAUSE_TAGS, "waiting for tags",
     "The source needs a 64th of the VM's size in free memory, and migration.tag_memory unset."},
    {Slow::CAUSE_CORE, "waiting for a core",
     "That host's agent did not get to run. `pageferry check` there says whether it has real-time "
     "priority; give it cores that no vCPU uses with threads.cpus."},
    {Slow::CAUSE_LOCK, "waiting for a lock",
     "A thread of that host's agent held it for long, most likely since it lost its core. Run "
     "`pageferry check` there, and give it cores with threads.cpus. If it has them, send us the "
     "file from --trace."},
    {Slow::CAUSE_WIRE, "on the wire",
     "That is what whole pages take on this link. Only smaller pages or a faster link make it "
     "less, or --lend-pages for a VM without a manager."},
    {Slow::CAUSE_NETWORK, "held up in the network",
     "Look for loss or a full queue between the hosts. Give link.urgent_dscp priority, allow BBR, "
     "and see that link.rate is no more than the link carries: see docs/network.md."},
    {Slow::CAUSE_RESEND, "being sent again",
     "A lane stalled or lost packets. Look for loss between the hosts, and run `pageferry check` "
     "on the source for TCP's settings."},
    {Slow::CAUSE_NO_LANE, "without a connection",
     "The link was cut, or an agent was away. `pageferry report` lists the cuts, and the agents' "
     "logs say why each lane went down."},
    {Slow::CAUSE_ENCRYPTING, "in TLS and the socket",
     "That host's cores are slow or shared. Give its agent more with threads.cpus, and leave "
     "link.urgent_lanes at 8."},
    {Slow::CAUSE_PLACING, "placing the page",
     "The destination's kernel was slow to map pages. See whether that host is short of memory, "
     "or something else changes the VMM's mappings."},
};
const Vocabulary kWords(kCauses, Slow::Cause_descriptor);

// The other causes either belong to one host anyway, or to neither.
bool needs_host(int cause) {
  return cause == Slow::CAUSE_CORE || cause == Slow::CAUSE_LOCK || cause == Slow::CAUSE_ENCRYPTING;
}

void add(Tally& tally, int cause, std::string_view host, double ms) {
  if (!needs_host(cause)) return kWords.add(tally, cause, ms);
  std::string text = fmt::format("{} at the {}", kWords.phrase(cause).text, host);
  tally.add(kWords.keyword(cause), host, text, ms);
}

Tally parts_of(const Slow& fault, std::string_view host, double total_ms) {
  Tally tally;
  for (const Slow::Part& part : fault.parts()) add(tally, part.cause(), host, to_ms(part.ns()));
  tally.fit_to(total_ms);
  return tally;
}

// The time from the request's leaving the destination until the answer had arrived there. Neither
// host sees what is left once the source's part is taken away, so that was between the two.
Tally time_away(const Slow& fault, const v1::SourceFacts& source, double away_ms) {
  auto there = std::ranges::find(source.slow_faults(), fault.number(), &Slow::number);
  Tally tally;
  if (there != source.slow_faults().end()) {
    double there_ms = to_ms(there->length_ns());
    tally = parts_of(*there, kSource, there_ms);
    double between_ms = std::max(away_ms - there_ms, 0.0);
    double wire_ms = std::min(between_ms, to_ms(source.round_trip_ns()));
    bool had_left = fault.came_as_bulk() && there_ms == 0;
    add(tally, Slow::CAUSE_WIRE, "", wire_ms);
    add(tally, had_left ? Slow::CAUSE_BEHIND_BULK : Slow::CAUSE_NETWORK, "", between_ms - wire_ms);
  }
  tally.fit_to(away_ms);
  return tally;
}

Account join(const Slow& fault, const v1::SourceFacts& source) {
  double total_ms = to_ms(fault.length_ns());
  double away_ms = std::min(to_ms(fault.away_ns()), total_ms);
  Tally tally = parts_of(fault, kDestination, total_ms - away_ms);
  tally.add(time_away(fault, source, away_ms).in_order());
  return tally.largest_first();
}

void judge(v1::Explanation& into) {
  const Part& largest = into.slow_faults_together().largest();
  double slowest_ms = into.slow_faults(0).time().total_ms();
  if (slowest_ms <= kSlowMs || largest.share() < kStandsOut) return;
  add_verdict(into, "faults", largest,
              fmt::format("The slowest faults took up to {}, and {} of their time was {}{}.",
                          time_of(slowest_ms), percent(largest.share()),
                          largest.cause() == kUnexplained ? "" : "spent ", largest.text()),
              kWords.advice_on(largest));
}

void explain_floor(const v1::Facts& facts, v1::Explanation& into) {
  const v1::DestinationFacts::Crowd& crowd = facts.destination().crowd();
  const v1::SourceFacts& source = facts.source();
  Rate link{static_cast<double>(source.link_bytes_per_s())};
  // A peer may say anything.
  bool is_sound = crowd.pages() > 0 && crowd.pages() <= kMaxRequests && crowd.bytes() <= 2 * kGiB &&
                  link >= kSlowestRate && to_ms(source.round_trip_ns()) <= 60e3;
  if (!is_sound || source.round_trip_ns() == 0) return;

  v1::Explanation::Floor& floor = *into.mutable_floor();
  Duration least =
      fault_floor(crowd.pages(), link.time_for(crowd.bytes()), Duration(source.round_trip_ns()));
  floor.set_floor_ms(to_ms(least.count()));
  floor.set_p99_ms(to_ms(facts.destination().p99_ns()));
  floor.set_pages(crowd.pages());
  floor.set_bytes(static_cast<double>(crowd.bytes()));
  std::string who = crowd.pages() == 1
                        ? "one page at a time was waited for, and"
                        : fmt::format("{} pages were waited for at once, and each", crowd.pages());
  floor.set_text(fmt::format("The p99 was {}, and this link allows about {}: {} lacked {}.",
                             time_of(floor.p99_ms()), time_of(floor.floor_ms()), who,
                             size_of(floor.bytes())));
}

}  // namespace

void explain_faults(const v1::Facts& facts, v1::Explanation& into) {
  explain_floor(facts, into);
  Tally together;
  for (const Slow& slow : facts.destination().slow_faults() | std::views::take(kMostFaults)) {
    v1::Explanation::Fault& fault = *into.add_slow_faults();
    fault.set_at_s(to_ms(slow.from_ns()) / 1e3);
    fault.set_bytes(static_cast<double>(slow.bytes()));
    *fault.mutable_time() = join(slow, facts.source());
    together.add(fault.time());
  }
  *into.mutable_slow_faults_together() = together.largest_first();
  if (!into.slow_faults().empty()) judge(into);
}

}  // namespace pageferry::cli

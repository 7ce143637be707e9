#include "agent/host/resources/metrics.h"

#include <algorithm>

#include "daemon/printable.h"

namespace pageferry {
namespace {

// In seconds. They are densest around the 5 ms that a 2 MiB fault is promised, and have one on
// either side of the 344 ms that a 1 GiB page takes at 25 Gbit.
constexpr std::array kFaultBounds = {0.0001, 0.00025, 0.0005, 0.001, 0.002, 0.003,
                                     0.005,  0.01,    0.025,  0.05,  0.1,   0.25,
                                     0.5,    1.0,     2.5,    5.0,   10.0};
constexpr std::array kBlackoutBounds = {0.0025, 0.005, 0.01, 0.025, 0.05, 0.1,
                                        0.25,   0.5,   1.0,  2.5,   5.0,  10.0};

using FaultCounts = std::array<uint64_t, kFaultBounds.size() + 1>;

FaultCounts count_by_bound(const Histogram& times) {
  FaultCounts counts{};
  for (auto [up_to, count] : times.buckets()) {
    counts[std::ranges::lower_bound(kFaultBounds, to_seconds(up_to)) - kFaultBounds.begin()] +=
        count;
  }
  return counts;
}

std::string_view page_label(uint64_t page_bytes, bool lent) {
  return page_bytes < 2 * kMiB ? "4KiB" : lent ? "lent" : page_bytes < kGiB ? "2MiB" : "1GiB";
}

}  // namespace

Metrics::Metrics()
    : endings_(add_counters("pageferry_migrations_total", "Migrations that have ended.")),
      unknown_(add_counters("pageferry_migrations_unknown_total",
                            "Migrations of which this host could not tell how they ended.")),
      not_carried_(add_counters("pageferry_migrations_not_carried_total",
                                "Those of libvirt's domains that pageferry has not carried.")),
      transferred_(add_counters("pageferry_transferred_bytes_total",
                                "Memory and state sent or received, with framing.")),
      saved_(add_counters("pageferry_delta_saved_bytes_total",
                          "How much more would have been transferred without deltas.")),
      reconnects_(add_counters("pageferry_reconnects_total", "Lanes that were connected again.")),
      link_idle_(
          add_counters("pageferry_link_idle_seconds_total",
                       "Time for which a migration left the link idle, by what it waited for.")),
      link_busy_(add_counters("pageferry_link_busy_seconds_total",
                              "Time for which the link carried this host's migrations.")
                     .Add({})),
      slow_faults_(add_counters("pageferry_slow_fault_seconds_total",
                                "Where this host's part of each migration's slowest faults went.")),
      stall_(add_counters("pageferry_vcpu_stall_seconds_total",
                          "Time that threads of arriving VMs have waited for memory.")
                 .Add({})),
      placed_twice_(add_counters("pageferry_pages_placed_twice_total",
                                 "Pages that arrived again after they were mapped, which is a bug.")
                        .Add({})),
      double_runs_(add_counters("pageferry_double_runs_total",
                                "VMs that stayed here, and were taken over at their destination.")
                       .Add({})),
      missed_blocks_(
          add_counters("pageferry_missed_blocks_total",
                       "Written blocks that tracking missed, and verifying or an audit found.")
              .Add({})),
      audits_(add_counters("pageferry_audits_total",
                           "Audits of the memory of VMs that have left, by their result.")),
      throttled_(add_counters("pageferry_throttled_seconds_total",
                              "Time for which guests were slowed to meet a cap on postcopy.")
                     .Add({})),
      cap_overruns_(add_counters("pageferry_postcopy_cap_overruns_total",
                                 "Migrations whose postcopy took longer than their cap.")
                        .Add({})),
      disk_errors_(add_counters("pageferry_history_write_errors_total",
                                "Records of migrations that could not be written to the disk.")
                       .Add({})),
      fault_times_(prometheus::BuildHistogram()
                       .Name("pageferry_fault_duration_seconds")
                       .Help("Time from reading a fault until its page is placed.")
                       .Register(registry_)),
      blackouts_(prometheus::BuildHistogram()
                     .Name("pageferry_blackout_duration_seconds")
                     .Help("Time for which VMs that left this host were paused.")
                     .Register(registry_)
                     .Add({}, std::vector(kBlackoutBounds.begin(), kBlackoutBounds.end()))) {
  // A series that began at 1 would show no increase.
  for (const char* role : {"source", "destination"}) {
    transferred_.Add({{"role", role}});
    saved_.Add({{"role", role}});
    unknown_.Add({{"role", role}});
    reconnects_.Add({{"role", role}});
    for (int cause = 0; cause <= v1::SlowFault::Cause_MAX; ++cause)
      slow_faults_.Add({{"role", role}, {"cause", word_of(v1::SlowFault::Cause_Name(cause))}});
    for (const char* result : {"completed", "cancelled", "failed", "lost"}) {
      endings_.Add({{"role", role}, {"result", result}});
    }
  }
  for (const char* mover : {"qemu", "none"}) not_carried_.Add({{"mover", mover}});
  for (const char* result : {"clean", "stale", "unknown"}) audits_.Add({{"result", result}});
  count_link_use({});
  for (const char* page : {"4KiB", "2MiB", "1GiB", "lent"}) fault_times(page);
}

void Metrics::count_progress(const Observation& before, const Observation& after,
                             uint64_t page_bytes) {
  auto growth = [&](auto Summary::* figure) {
    return static_cast<double>(after.summary.*figure - before.summary.*figure);
  };
  const Record& record = after.summary.record;
  prometheus::Labels role = {{"role", record.role == Role::kSource ? "source" : "destination"}};
  transferred_.Add(role).Increment(growth(&Summary::transferred_bytes));
  saved_.Add(role).Increment(growth(&Summary::saved_bytes));
  reconnects_.Add(role).Increment(growth(&Summary::reconnects));
  placed_twice_.Increment(growth(&Summary::placed_twice));
  missed_blocks_.Increment(static_cast<double>(after.summary.missed_blocks.value_or(0) -
                                               before.summary.missed_blocks.value_or(0)));
  // The record outlives an agent, so at the first look it may have what another has counted.
  if (before.time != Instant())
    throttled_.Increment(to_seconds(record.cap.throttled - before.summary.record.cap.throttled));
  stall_.Increment(to_seconds(after.stall() - before.stall()));

  if (after.fault_times.count() == before.fault_times.count()) return;
  std::vector<double> added;
  std::ranges::transform(count_by_bound(after.fault_times), count_by_bound(before.fault_times),
                         std::back_inserter(added), std::minus());
  fault_times(page_label(page_bytes, record.lend_pages != 0))
      .ObserveMultiple(added, after.fault_times.sum_seconds() - before.fault_times.sum_seconds());
}

void Metrics::count_slow_faults(Role role,
                                const google::protobuf::RepeatedPtrField<v1::SlowFault>& faults) {
  for (const v1::SlowFault& fault : faults) {
    for (const v1::SlowFault::Part& part : fault.parts()) {
      slow_faults_
          .Add({{"role", role == Role::kSource ? "source" : "destination"},
                {"cause", word_of(v1::SlowFault::Cause_Name(part.cause()))}})
          .Increment(to_seconds(Duration(part.ns())));
    }
  }
}

void Metrics::count_link_use(const LinkUse& use) {
  static_assert(kWaitReasons == v1::LinkUse::Reason_ARRAYSIZE);
  LinkUse added =
      use - link_use_.with([&](LinkUse& counted) { return std::exchange(counted, use); });
  link_busy_.Increment(to_seconds(added.busy));
  for (int reason = 1; reason <= v1::LinkUse::Reason_MAX; ++reason) {
    link_idle_.Add({{"reason", word_of(v1::LinkUse::Reason_Name(reason))}})
        .Increment(to_seconds(added.idle[reason]));
  }
}

void Metrics::count_ending(const v1::Migration& ended) {
  const std::string role = word_of(v1::Role_Name(ended.role()));
  const bool is_carried = ended.mover() == v1::MOVER_PAGEFERRY;
  if (!is_carried)
    not_carried_.Add({{"mover", word_of(v1::Mover_Name(ended.mover()))}}).Increment();
  // The ending may yet become known, and a counter cannot fall.
  if (ended.outcome() == v1::OUTCOME_UNKNOWN) return unknown_.Add({{"role", role}}).Increment();
  endings_.Add({{"role", role}, {"result", word_of(v1::Outcome_Name(ended.outcome()))}})
      .Increment();
  if (!is_carried) return;
  if (ended.audit() != v1::AUDIT_UNSPECIFIED)
    audits_.Add({{"result", word_of(v1::Audit_Name(ended.audit()))}}).Increment();
  missed_blocks_.Increment(static_cast<double>(ended.stale_blocks()));
  if (ended.cap_overrun()) cap_overruns_.Increment();
  if (ended.role() == v1::ROLE_SOURCE && ended.outcome() == v1::OUTCOME_COMPLETED &&
      !ended.blackout_is_unknown() && !ended.blackout_is_at_least()) {
    blackouts_.Observe(ended.blackout_ms() / 1e3);
  }
}

Metrics::Counters& Metrics::add_counters(const std::string& name, const std::string& help) {
  return prometheus::BuildCounter().Name(name).Help(help).Register(registry_);
}

prometheus::Histogram& Metrics::fault_times(std::string_view page) {
  return fault_times_.Add({{"page", std::string(page)}},
                          std::vector(kFaultBounds.begin(), kFaultBounds.end()));
}

}  // namespace pageferry

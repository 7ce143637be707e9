#pragma once

#include <prometheus/counter.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include <string_view>

#include "base/synchronized.h"
#include "core/migration/observation.h"
#include "pageferry/v1/agent.pb.h"

namespace pageferry {

// An agent's counters and histograms, which docs/metrics.md lists. Any thread may use it, and none
// that serves a fault does.
class Metrics {
 public:
  Metrics();

  // Adds what a migration has done between two observations.
  void count_progress(const Observation& before, const Observation& after, uint64_t page_bytes);
  // This host's parts of the slowest faults of a migration that has ended.
  void count_slow_faults(Role role,
                         const google::protobuf::RepeatedPtrField<v1::SlowFault>& faults);
  // `use` is the link's running total.
  void count_link_use(const LinkUse& use);
  void count_ending(const v1::Migration& ended);
  void count_double_run() { double_runs_.Increment(); }
  void count_disk_error() { disk_errors_.Increment(); }

  std::vector<prometheus::MetricFamily> collect() const { return registry_.Collect(); }

 private:
  using Counters = prometheus::Family<prometheus::Counter>;

  Counters& add_counters(const std::string& name, const std::string& help);
  prometheus::Histogram& fault_times(std::string_view page);

  Synchronized<LinkUse> link_use_;  // As far as it has been counted.
  prometheus::Registry registry_;
  Counters& endings_;
  Counters& unknown_;
  Counters& not_carried_;
  Counters& transferred_;
  Counters& saved_;
  Counters& reconnects_;
  Counters& link_idle_;
  prometheus::Counter& link_busy_;
  Counters& slow_faults_;
  prometheus::Counter& stall_;
  prometheus::Counter& placed_twice_;
  prometheus::Counter& double_runs_;
  prometheus::Counter& missed_blocks_;
  Counters& audits_;
  prometheus::Counter& throttled_;
  prometheus::Counter& cap_overruns_;
  prometheus::Counter& disk_errors_;
  prometheus::Family<prometheus::Histogram>& fault_times_;
  prometheus::Histogram& blackouts_;
};

}  // namespace pageferry

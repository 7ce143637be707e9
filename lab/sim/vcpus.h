#pragma once

#include <deque>

#include "base/histogram.h"
#include "guest/arrivals.h"
#include "guest/pattern.h"
#include "sim/world.h"

namespace pageferry::sim {

class Guest;

// The vCPU groups of a scenario's VM. They touch what the benchmark's guest would, when it would,
// and measure the same things: see lab/scenarios/README.md. They never lack a core.
class Vcpus {
 public:
  Vcpus(World& world, Guest& guest);

  void resume(bool at_destination);
  void pause();

  const Histogram& faults() const { return faults_; }
  const Histogram& local_faults() const { return local_faults_; }
  Duration stall() const { return stall_; }
  Duration blackout() const { return blackout_; }
  // Of the worst group, counting the operations that have finished.
  double late_s() const;
  double late_s(size_t group) const;

 private:
  struct Vcpu {
    size_t index;
    size_t group;
    guest::Walk walk;
    guest::Arrivals arrivals;
    uint32_t touches_done = 0;
    std::optional<uint64_t> offset;  // Of the record that it has trapped on.
  };

  void run_at(Instant time, Vcpu& vcpu);
  void operate(Vcpu& vcpu);
  void trap(Vcpu& vcpu, uint64_t block);

  World& world_;
  Guest& guest_;
  const guest::Workload& workload_;
  const Costs& costs_;
  std::deque<guest::Pattern> patterns_;
  std::deque<Vcpu> vcpus_;
  uint64_t pauses_ = 0;  // Each cancels the operations that were due.

  Histogram faults_;
  Histogram local_faults_;
  Duration stall_{};
  Instant paused_at_;
  Duration blackout_{};
  std::vector<uint64_t> late_operations_;  // By group.
};

}  // namespace pageferry::sim

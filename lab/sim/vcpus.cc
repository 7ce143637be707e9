#include "sim/vcpus.h"

#include "sim/vmm.h"

namespace pageferry::sim {
namespace {

using guest::derive;
using guest::Draw;
using guest::Group;

constexpr Duration kLate = 20ms;

}  // namespace

Vcpus::Vcpus(World& world, Guest& guest)
    : world_(world),
      guest_(guest),
      workload_(*guest.plan().workload),
      costs_(*world.plan.costs),
      late_operations_(workload_.groups.size()) {
  for (size_t group = 0; group < workload_.groups.size(); ++group) {
    patterns_.emplace_back(workload_, group);
    for (size_t member = 0; member < workload_.groups[group].vcpus; ++member) {
      guest::Random random(derive(workload_.seed_for(Draw::kWalk), vcpus_.size()));
      vcpus_.push_back({vcpus_.size(), group, {random, member}});
    }
  }
}

// One thread wakes them, one after another.
void Vcpus::resume(bool at_destination) {
  Instant time = world_.timeline.now();
  auto idle = at_destination ? Group::Active::kBeforeSwitchover : Group::Active::kAfterSwitchover;
  for (size_t index = 0; index < vcpus_.size(); ++index) {
    Vcpu& vcpu = vcpus_[index];
    const Group& group = workload_.groups[vcpu.group];
    time += costs_.wake;
    if (group.active == idle) continue;
    if (vcpu.arrivals.due() == kNever) {
      vcpu.arrivals = {group, derive(workload_.seed_for(Draw::kArrivals), index),
                       world_.timeline.now()};
    }
    run_at(std::max(time, vcpu.arrivals.due()), vcpu);
  }
  if (pauses_ > 0) blackout_ = time - paused_at_;
}

void Vcpus::pause() {
  ++pauses_;
  paused_at_ = world_.timeline.now();
}

double Vcpus::late_s() const {
  double worst = 0;
  for (size_t index = 0; index < workload_.groups.size(); ++index) {
    if (!workload_.groups[index].flat_out()) worst = std::max(worst, late_s(index));
  }
  return worst;
}

double Vcpus::late_s(size_t group) const {
  const Group& its = workload_.groups[group];
  return late_operations_[group] / (its.due_per_s() * its.vcpus);
}

void Vcpus::run_at(Instant time, Vcpu& vcpu) {
  world_.timeline.at(time, [this, &vcpu, pauses = pauses_] {
    if (pauses == pauses_) operate(vcpu);
  });
}

// Carries the operation on until it ends or traps.
void Vcpus::operate(Vcpu& vcpu) {
  const Group& group = workload_.groups[vcpu.group];
  Instant time = world_.timeline.now();
  for (; vcpu.touches_done < group.touches; ++vcpu.touches_done, vcpu.offset.reset()) {
    guest::Throttle& throttle = guest_.runner()->throttle();
    if (Instant turn = throttle.next_turn(vcpu.index, time); turn > time) return run_at(turn, vcpu);
    if (!vcpu.offset) vcpu.offset = patterns_[vcpu.group].next(vcpu.walk, time.time_since_epoch());
    if (!vcpu.offset) return;
    uint64_t first = *vcpu.offset / kBlockBytes;
    uint64_t limit = first + divide_up(group.record_bytes, kBlockBytes);
    for (uint64_t block = first; block < limit; ++block) {
      if (!guest_.runner()->can_touch(block)) return trap(vcpu, block);
    }
    bool writes = vcpu.walk.random.fraction() < group.write_fraction;
    for (uint64_t block = first; block < limit; ++block) {
      time += costs_.touch_block;
      bool logged = guest_.touch(block, writes);
      if (logged) time += workload_.trap;
      if (logged || (writes && !guest_.runner()->has_log_on()))
        throttle.note_dirtied(vcpu.index, kBlockBytes, time);
    }
  }
  vcpu.touches_done = 0;
  if (time - vcpu.arrivals.due() > kLate) ++late_operations_[vcpu.group];
  vcpu.arrivals.advance(group, time);
  run_at(std::max(time, vcpu.arrivals.due()), vcpu);
}

void Vcpus::trap(Vcpu& vcpu, uint64_t block) {
  Vmm& vmm = *guest_.runner();
  Histogram& times = vmm.is_sealed(guest_.page_of(block)) ? local_faults_ : faults_;
  vmm.trap_at(block, [this, &vcpu, &times, since = world_.timeline.now()] {
    Instant back = world_.timeline.now() + costs_.trap;
    times.add(back - since);
    stall_ += back - since;
    run_at(back, vcpu);
  });
}

}  // namespace pageferry::sim

#pragma once

#include <atomic>
#include <span>
#include <vector>

#include "base/throttle.h"

namespace pageferry::guest {

// The one limit for every vCPU under which they would together dirty memory at `total`, given how
// fast each has done so lately. Those that stay under it are not held back at all.
Rate limit_for_each(std::span<const Rate> lately, Rate total);

// Slows vCPUs in either of the ways of pageferry_throttle. One thread at a time sets and lifts it,
// and each vCPU's own thread does the rest. It reads no clock, so the simulator uses it too.
class Throttle {
 public:
  explicit Throttle(size_t vcpus) : vcpus_(vcpus) {}

  void limit_dirty_rate(Rate total, Instant now);
  void limit_cpu(unsigned percent);
  void lift();
  bool is_on() const { return limit_for_each_ > 0 || cpu_percent_ < 100; }

  void note_dirtied(size_t vcpu, uint64_t bytes, Instant now);
  // A vCPU asks this before each touch. Unless it is `now`, it sleeps until then and asks again.
  Instant next_turn(size_t vcpu, Instant now) const { return is_on() ? wait(vcpu, now) : now; }

 private:
  struct alignas(64) Vcpu {
    std::atomic<uint64_t> dirtied = 0;  // Since the limit was last shared out.
    Instant paid_until;                 // When the limit will have caught up with its writes.
  };

  Instant wait(size_t vcpu, Instant now) const;

  std::vector<Vcpu> vcpus_;
  std::atomic<double> limit_for_each_ = 0;  // In bytes a second.
  std::atomic<unsigned> cpu_percent_ = 100;
  Instant shared_out_;
};

}  // namespace pageferry::guest

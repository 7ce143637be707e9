#pragma once

#include <array>
#include <atomic>

#include "guest/workload.h"

namespace pageferry::guest {

enum Phase : uint32_t { kBefore, kPrecopy, kPostcopy, kAfter, kPhases };

struct Period {
  Instant begin = kNever;
  Instant end = kNever;

  bool contains(Instant time) const { return begin <= time && time < end; }
};

// When things happened to the VM, on its own clock. The guest that runs the VM writes it, and any
// thread may read. It is all zeros until boot().
class Timeline {
 public:
  void boot(Instant time);

  // Makes the present phase the `before` of a new migration.
  void rewind();

  // Moves forward to `phase`. Any phase in between is left empty.
  void enter(Phase phase, Instant time);

  void note_pause(Instant time) { paused_at_ = time; }
  void note_resume(Instant time) { resumed_at_ = time; }
  void note_switchover(Instant time);

  Phase phase() const { return phase_; }
  Instant booted_at() const { return booted_at_; }
  Instant paused_at() const { return paused_at_; }  // Zero if this migration has had no pause.
  Instant resumed_at() const { return resumed_at_; }

  // How long `phase` had lasted by `time`.
  Period period(Phase phase, Instant time) const;

  // From the migration's start until a second after its end: when late operations count.
  Period watched_period() const;

  // When `group` works. A start or end that has not happened yet is kNever.
  Period working_period(const Group& group) const;

  // Where the operations of a phase are counted. The slots form a ring, so that rewind() does not
  // have to move counts from under running vCPUs.
  size_t slot(Phase phase) const { return (first_slot_ + phase) % kPhases; }
  size_t present_slot() const { return present_slot_; }

 private:
  std::atomic<Phase> phase_;
  std::atomic<size_t> first_slot_;
  std::atomic<size_t> present_slot_;
  std::array<std::atomic<Instant>, kPhases> begins_;
  std::atomic<Instant> booted_at_;
  std::atomic<Instant> first_switchover_;
  std::atomic<Instant> paused_at_;
  std::atomic<Instant> resumed_at_;
};

}  // namespace pageferry::guest

#pragma once

#include <mutex>
#include <thread>
#include <vector>

#include "guest/arrivals.h"
#include "guest/board.h"
#include "guest/pattern.h"

namespace pageferry::guest {

// A thread that runs its group's operations whenever the board's gate is open.
class Vcpu {
 public:
  static constexpr Duration kLate = 20ms;

  // All that it needs to carry on elsewhere, even from the middle of an operation.
  struct State {
    Walk walk;
    Arrivals arrivals;
    uint64_t touches_done = 0;
  };

  // Returns once the thread is up. Shut the gate before destroying it.
  Vcpu(Board& board, const Group& group, Pattern& pattern, size_t index, size_t member);

  // Only while the gate is closed.
  State& state() { return state_; }

  // The faults that it has taken in this process. Any thread may ask.
  std::vector<Fault> faults() const;
  void forget_faults();

  // How many operations fell due in `period`, whether or not they were begun. It is empty if the
  // vCPU runs flat out, and so has no schedule to fall behind.
  std::optional<uint64_t> due_in(Period period) const;

  // How many operations of the timeline's watched period were late by `time`: they took over
  // kLate, have been waiting for longer than that, or were bursts that it missed.
  uint64_t late_by(Instant time) const;

  const Group& group() const { return group_; }

 private:
  Arrivals first_arrivals(Instant start) const;
  void run();
  Instant work();
  bool touch(Instant time);
  void finish_operation(Instant time);
  void count_late(Instant due);

  Board& board_;
  const Group& group_;
  Pattern& pattern_;
  const size_t index_;
  Tally& tally_;
  alignas(64) State state_;

  mutable std::mutex faults_mutex_;
  std::vector<Fault> faults_;

  std::atomic<bool> up_ = false;
  std::jthread thread_;
};

}  // namespace pageferry::guest

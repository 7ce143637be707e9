#include "guest/vcpu.h"

#include <sys/prctl.h>

#include <algorithm>

namespace pageferry::guest {

Vcpu::Vcpu(Board& board, const Group& group, Pattern& pattern, size_t index, size_t member)
    : board_(board),
      group_(group),
      pattern_(pattern),
      index_(index),
      tally_(board.truth.tallies()[index]),
      state_{.walk = {Random(derive(board.workload.seed_for(Draw::kWalk), index)), member}},
      thread_([this] { run(); }) {
  while (!up_) std::this_thread::yield();
}

Arrivals Vcpu::first_arrivals(Instant start) const {
  return {group_, derive(board_.workload.seed_for(Draw::kArrivals), index_), start};
}

void Vcpu::run() {
  prctl(PR_SET_NAME, fmt::format("vcpu{}", index_).c_str());
  prctl(PR_SET_TIMERSLACK, 1);  // The usual 50 µs would count as latency.
  FaultTimer::warm_up();
  faults_.reserve(4096);  // A thread's first allocation makes an arena, which holds up faults.
  up_ = true;
  while (board_.gate.enter(index_)) {
    Instant wake = work();
    board_.gate.leave(index_, wake == kNever ? kNever : wake - board_.clock_offset);
  }
}

// Works until the gate closes or nothing is due, and returns when something next will be.
Instant Vcpu::work() {
  const Timeline& timeline = board_.timeline();
  Instant time = board_.clock();
  if (tally_.resumed_at.load() < timeline.paused_at()) tally_.resumed_at = time;

  Period working = timeline.working_period(group_);
  if (!working.contains(time) || tally_.retired_at.load() != Instant()) return kNever;
  if (state_.arrivals.due() == kNever) state_.arrivals = first_arrivals(working.begin);

  while (board_.gate.is_open()) {
    if (time < state_.arrivals.due()) return state_.arrivals.due();
    if (Instant turn = board_.throttle.next_turn(index_, time); turn > time) return turn;
    if (!touch(time)) {
      tally_.retired_at = state_.arrivals.due();
      break;
    }
    time = board_.clock();
    if (++state_.touches_done == group_.touches) finish_operation(time);
  }
  return kNever;
}

// Returns false if the pattern has nothing left to touch.
bool Vcpu::touch(Instant time) {
  std::optional<uint64_t> offset = pattern_.next(state_.walk, time - board_.timeline().booted_at());
  if (!offset) return false;
  auto access = [&] {
    bool writes = state_.walk.random.fraction() < group_.write_fraction;
    bool good = writes ? board_.checker.rewrite(*offset, group_.record_bytes)
                       : board_.checker.read(*offset, group_.record_bytes);
    uint64_t dirtied = writes ? board_.dirty_log.note_write(*offset, group_.record_bytes) : 0;
    board_.throttle.note_dirtied(index_, dirtied, time);
    board_.throttle_meter.note_touch(index_, dirtied, time);
    if (!good) ++board_.truth.ledger().bad_reads;
  };
  if (std::optional<Fault> fault = board_.fault_timer.touch(*offset, group_.record_bytes, access)) {
    std::lock_guard lock(faults_mutex_);
    faults_.push_back(*fault);
  }
  return true;
}

void Vcpu::finish_operation(Instant time) {
  Instant due = state_.arrivals.due();
  tally_.slots[board_.timeline().present_slot()].add(time - due);
  bump(tally_.ops);
  state_.touches_done = 0;
  state_.arrivals.advance(group_, time);
  tally_.next_due.store(state_.arrivals.due(), std::memory_order_relaxed);
  if (time - due > kLate) count_late(due);
  if (group_.burst_every == 0s) return;
  for (Instant missed = due + group_.burst_every; missed <= time; missed += group_.burst_every) {
    count_late(missed);
  }
}

void Vcpu::count_late(Instant due) {
  if (board_.timeline().watched_period().contains(due)) ++tally_.late_ops;
}

uint64_t Vcpu::late_by(Instant time) const {
  Period watched = board_.timeline().watched_period();
  uint64_t late = tally_.late_ops;
  Period overdue{std::max(watched.begin, tally_.next_due.load()),
                 std::min(watched.end, time - kLate)};
  return late + due_in(overdue).value_or(0);
}

std::vector<Fault> Vcpu::faults() const {
  std::lock_guard lock(faults_mutex_);
  return faults_;
}

void Vcpu::forget_faults() {
  std::lock_guard lock(faults_mutex_);
  faults_.clear();
}

// Replays the schedule as if no operation took any time.
std::optional<uint64_t> Vcpu::due_in(Period period) const {
  if (group_.flat_out()) return std::nullopt;
  Period working = board_.timeline().working_period(group_);
  Instant retired_at = tally_.retired_at;
  period.end = std::min({period.end, working.end, retired_at == Instant() ? kNever : retired_at});
  if (period.end <= std::max(period.begin, working.begin)) return 0;
  uint64_t count = 0;
  for (Arrivals arrivals = first_arrivals(working.begin); arrivals.due() < period.end;
       arrivals.advance(group_, arrivals.due())) {
    count += period.contains(arrivals.due());
  }
  return count;
}

}  // namespace pageferry::guest

#include "guest/gate.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

namespace pageferry::guest {
namespace {

constexpr size_t kFanOut = 4;

void sleep_while(std::atomic<uint32_t>& word, uint32_t value, Instant deadline = kNever) {
  Duration time = deadline.time_since_epoch();
  timespec until{.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()};
  syscall(SYS_futex, &word, FUTEX_WAIT_BITSET_PRIVATE, value, deadline == kNever ? nullptr : &until,
          nullptr, FUTEX_BITSET_MATCH_ANY);
}

void wake(std::atomic<uint32_t>& word) { syscall(SYS_futex, &word, FUTEX_WAKE_PRIVATE, 1); }

}  // namespace

void Gate::ring(size_t first, size_t count) {
  for (size_t i = first; i < std::min(first + count, seats_.size()); ++i) {
    ++seats_[i].bell;
    wake(seats_[i].bell);
  }
}

// Whoever is awake takes the next few, so a thread that waits for a core holds up no other.
void Gate::relay() { ring(next_to_ring_.fetch_add(kFanOut), kFanOut); }

void Gate::open() {
  if (is_open()) return;
  next_to_ring_ = 0;
  ++turn_;
  relay();
}

// This side writes turn_ and reads `inside`, and enter() does the reverse, so one sees the other.
void Gate::close() {
  if (is_open()) ++turn_;
  for (Seat& seat : seats_) {
    while (seat.inside) sleep_while(seat.inside, 1);
  }
}

void Gate::shut() {
  close();
  shut_ = true;
  ring(0, seats_.size());
}

bool Gate::enter(size_t thread) {
  Seat& seat = seats_[thread];
  for (;;) {
    seat.bell_heard = seat.bell;
    if (shut_) return false;
    seat.inside = 1;
    uint32_t turn = turn_;
    if (turn % 2 == 1) {
      if (std::exchange(seat.turn_relayed, turn) != turn) relay();
      return true;
    }
    leave(thread, kNever);
  }
}

void Gate::leave(size_t thread, Instant deadline) {
  Seat& seat = seats_[thread];
  seat.inside = 0;
  if (turn_ % 2 == 0) wake(seat.inside);
  sleep_while(seat.bell, seat.bell_heard, deadline);
}

}  // namespace pageferry::guest

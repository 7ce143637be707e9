#pragma once

#include <array>
#include <expected>
#include <map>
#include <vector>

#include "core/driving.h"
#include "core/link/bulk_window.h"
#include "core/link/last_answers.h"
#include "core/link/pacer.h"
#include "core/link/rate_limit.h"

namespace pageferry {

enum class Priority : uint8_t { kUrgent, kPostcopy, kPrecopy };

constexpr Channel channel_of(Priority priority) {
  return priority == Priority::kUrgent ? Channel::kUrgent : Channel::kBulk;
}

// Decides which frame of which migration goes on this host's link next, and when.
//
// All connections share the link's one queue, so nothing can overtake a frame once it is sent.
// Frames are therefore held back here until that queue is nearly empty. Urgent frames go before
// bulk, and migrations share each of the two fairly, by bytes.
class LinkScheduler {
 public:
  // A lane that has a frame ready.
  struct Bid {
    MigrationId migration;
    LaneId lane;
    Priority priority;
    uint64_t bytes;
    uint64_t senders = 1;  // That share its destination, if other hosts do.
  };

  // No more than `bulk_bound` bytes of bulk are ever queued ahead of an urgent frame.
  LinkScheduler(Rate nominal, uint64_t bulk_bound);

  // Either the frame must be sent now, or the lane should bid again at the time given. It keeps its
  // turn until it has won or withdrawn, but the link is not left idle for a lane that is late.
  std::expected<Slot, Wait> bid(const Bid& bid, Instant now);
  void withdraw(MigrationId migration, LaneId lane);
  void forget(MigrationId migration);

  void handle_report(const Slot& slot, Passage passage, Instant now) {
    pacer_.handle_report(slot, passage, now);
  }
  // How long the link will be busy with what it has. Negative if it has been idle.
  Duration backlog(Instant now) const { return pacer_.idle_at() - now; }
  // A running total of how long all frames have held it.
  Duration busy_time() const { return busy_time_; }
  // The most blocks that a frame of bulk should have.
  uint64_t bulk_blocks() const;
  Rate rate() const { return pacer_.rate(); }
  Rate nominal() const { return pacer_.nominal(); }
  // No bulk wins while this is full. Senders tell it what becomes of their frames.
  BulkWindow& window() { return window_; }
  // On all migrations together.
  RateLimit& limit() { return limit_; }
  LastAnswers& last_answers() { return last_answers_; }

 private:
  // Start-time fair queueing: a frame's turn is the count of bytes that its migration has sent.
  struct Fairness {
    int64_t turn_now = 0;
    std::map<MigrationId, int64_t> next_turn;
  };
  struct Waiter {
    Bid bid;
    Channel channel;
    int64_t turn;
    Instant expected;  // When it was told to bid again.
  };

  std::vector<Waiter>::iterator find(MigrationId migration, LaneId lane);
  std::vector<Waiter>::iterator enqueue(const Bid& bid);
  Duration lead(const Waiter& waiter) const;

  const uint64_t bulk_bound_;
  Pacer pacer_;
  BulkWindow window_;
  RateLimit limit_;
  Duration busy_time_{};
  Instant last_sent_;
  LastAnswers last_answers_;
  std::array<Fairness, 2> fairness_;  // By channel.
  std::vector<Waiter> waiters_;       // In the order in which they should go.
};

}  // namespace pageferry

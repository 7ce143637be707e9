#pragma once

#include <array>
#include <deque>
#include <limits>
#include <optional>
#include <vector>

#include "link/meter.h"
#include "link/packet.h"

namespace pageferry::link {

inline constexpr Rate kUnshaped{std::numeric_limits<double>::infinity()};

// One direction of either kind of link: a delay, and then a first-in-first-out queue and a
// transmitter. It reads no clock and holds no bytes. When a packet crosses depends only on when
// packets arrived, so a caller that is late loses no link time. The delay comes first so that the
// caller may push a packet that much later than it arrived, and in any order, and change nothing.
class Wire {
 public:
  // full() turns on at the first depth and off at the second, beyond what the delay holds.
  static constexpr uint64_t kFullBytes = 20 * kMiB;
  static constexpr uint64_t kRoomBytes = 16 * kMiB;

  // A packet is sent in slices this long, so that its first byte does not wait for its last.
  static constexpr Duration kSlice = 25us;

  // What does not fit in `buffer` is dropped. Packets that go first have a queue of their own, and
  // as large a buffer.
  Wire(Rate rate, Duration delay, uint64_t buffer = UINT64_MAX);

  // A packet joins the queue one delay after `packet.at`, or at the last advance() if that is
  // later, which adds to `packet.late`. Packets of the same time keep their order.
  void push(Packet packet);

  // Brings the queue and the transmitter to `now`. Time never runs backwards.
  void advance(Instant now);

  // The next slice that has crossed, or has been dropped.
  std::optional<Packet> pop();

  // Notes that some bytes of a slice which has just crossed were of no use.
  void discount(const Packet& slice, uint64_t bytes);

  // Nothing that has been pushed crosses before this.
  Instant next_event() const;

  // The same for the packets of one worker, where none goes first. It looks at most kForesight
  // beyond next_event(), which bounds its cost, and how long a withdrawal can go unnoticed.
  static constexpr Duration kForesight = 50us;
  Instant next_event_of(uint32_t worker) const;

  // Takes back the packets of a connection that have not crossed by `now`.
  std::vector<Packet> withdraw(ConnectionId connection, Instant now);

  // Runs at `rate` for a while, also for what is queued. It replaces an earlier throttle.
  void throttle(Rate rate, Window during);

  // The caller should stop pushing while this holds.
  bool full() const { return full_; }

  const Meter& meter() const { return meter_; }

 private:
  struct Queue {
    std::deque<Packet> packets;
    uint64_t bytes = 0;
  };

  uint64_t& queued(Channel channel) { return queued_[static_cast<size_t>(channel)]; }
  uint64_t depth() const { return queues_[0].bytes + queues_[1].bytes; }
  bool idle() const { return queues_[0].packets.empty() && queues_[1].packets.empty(); }
  void count_out(const Packet& packet);
  uint64_t first_slice_bytes(const Packet& packet) const;

  // These describe the slice that is being sent, and need the wire not to be idle.
  const Packet& head() const { return queues_[!queues_[1].packets.empty()].packets.front(); }
  uint64_t slice_bytes() const { return first_slice_bytes(head()); }
  Window time_to_send(uint64_t bytes) const;
  uint64_t slice_progress() const;

  void run_until(Instant now);
  void enqueue(Packet packet);
  void interrupt();
  void send(uint64_t bytes);
  void send_until(Instant now);
  void change_rate(Rate rate);
  void update_full();

  const Rate full_rate_;
  Rate rate_;
  const Duration delay_;
  const uint64_t buffer_;
  const uint64_t delay_bytes_;  // What the delay holds at the full rate.
  Instant throttle_ends_ = kNever;
  Instant clock_;
  Instant free_at_;              // When the transmitter finished its last slice.
  std::deque<Packet> delayed_;   // In order of `at`, which here is when they join the queue.
  std::array<Queue, 2> queues_;  // By `goes_first`.
  std::deque<Packet> crossed_;
  uint64_t in_delay_ = 0;
  std::array<uint64_t, 4> queued_{};
  bool full_ = false;
  Meter meter_;
};

}  // namespace pageferry::link

#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "wire/frames.h"

namespace pageferry {

// A migration counts as sending for this long after its last frame.
inline constexpr Duration kSendingFor = 20ms;

// Shares out the link into a host that several others send to. Each source paces itself, but only
// their destination sees them all. It tells each how many are sending, what faults have asked for,
// and how much of that is still to come, so that no bulk joins the queue behind them.
class Intake {
 public:
  // A migration's Destination. Both are called from within Intake.
  struct Hooks {
    std::function<size_t()> waiting_pages;
    // Is given news that cannot wait for the next acknowledgement.
    std::function<void(const wire::Rivals&)> tell;
  };

  void join(AttemptId id, std::string_view peer, Hooks destination);
  void leave(AttemptId id) { members_.erase(id); }

  // The Destination has begun to wait for another page.
  void handle_fault(AttemptId id, uint64_t page_bytes, Instant now);
  // A whole frame has come, and its pages are yet to be placed.
  void handle_data(AttemptId id, Channel channel, uint64_t bytes, Instant now);
  // Nothing while no other host is sending.
  std::optional<wire::Rivals> rivals(AttemptId id, Instant now) const;

 private:
  // Faults that overlap.
  struct Spell {
    uint64_t page_bytes = 0;
    uint64_t largest_page = 0;
    uint64_t received_bytes = 0;
    uint64_t announced_bytes = 0;
    uint64_t due_bytes = 0;
    Instant stuck_at;  // Unless more of it comes. Others do not wait for it after that.
  };
  struct Member {
    std::string peer;
    Hooks destination;
    Instant sending_until;
    uint64_t bulk_seen = 0;  // What bulk_bytes_ was at its last frame.
    Spell spell;
    double need = 1;  // The share of their pages' bytes that its faults have lately needed.
  };

  void announce(Member& member, Instant now);

  std::map<AttemptId, Member> members_;
  uint64_t urgent_bytes_ = 0;  // Announced, in all.
  uint64_t bulk_bytes_ = 0;    // Received, in all.
};

}  // namespace pageferry

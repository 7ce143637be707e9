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
// their destination sees them all. It tells each how many are sending, and how much of the link the
// faults of the others take, so that it can hold its bulk back before that meets them in the queue.
class Intake {
 public:
  // Is called from within Intake, with news that cannot wait for the next acknowledgement.
  using Listener = std::function<void(const wire::Rivals&)>;

  void join(Berth id, std::string_view peer, Listener listener);
  void leave(Berth id) { members_.erase(id); }

  // After this fault, the migration's vCPUs wait for `waiting_pages` pages in all.
  void handle_fault(Berth id, uint64_t page_bytes, size_t waiting_pages, Instant now);
  void handle_data(Berth id, Channel channel, uint64_t bytes, Instant now);
  // Nothing while no other host is sending.
  std::optional<wire::Rivals> rivals(Berth id, Instant now) const;

 private:
  // Faults that overlap.
  struct Spell {
    uint64_t page_bytes = 0;
    uint64_t received_bytes = 0;
    uint64_t announced_bytes = 0;
  };
  struct Member {
    std::string peer;
    Listener listener;
    Instant sending_until;
    Spell spell;
    double need = 1;  // The share of their pages' bytes that its faults have lately needed.
    uint64_t rival_bytes = 0;
  };

  void announce(Member& member, Instant now);

  std::map<Berth, Member> members_;
};

}  // namespace pageferry

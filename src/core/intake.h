#pragma once

#include <map>
#include <optional>
#include <string>

#include "wire/frames.h"

namespace pageferry {

// Shares out the link into a host that several others send to. Each source paces itself, but only
// their destination sees them all. It tells each how many are sending, and how much of the link the
// faults of the others take, so that it can hold its bulk back before that meets them in the queue.
class Intake {
 public:
  void join(Berth id, std::string_view peer) { members_[id].peer = peer; }
  void leave(Berth id) { members_.erase(id); }

  void handle_fault(Berth id, uint64_t page_bytes);
  void handle_data(Berth id, Channel channel, uint64_t bytes, Instant now);
  // Nothing while no other host is sending.
  std::optional<wire::Rivals> rivals(Berth id, Instant now);

 private:
  struct Member {
    std::string peer;
    Instant sending_until;
    uint64_t announced_bytes = 0;  // Of faults that the others have heard of, and have yet to come.
    uint64_t rival_bytes = 0;
  };

  void announce(const Member& member, uint64_t bytes);

  std::map<Berth, Member> members_;
};

// A source's side of the same: when one migration's bulk may next be sent.
class BulkShare {
 public:
  void handle_rivals(const std::optional<wire::Rivals>& rivals, Rate link, Instant now);
  void handle_sent(Channel channel, uint64_t bytes, Rate link, Instant now);

  Instant next_turn() const { return rivals_ ? next_turn_ : Instant(); }
  // Frames are smaller, since one from each source may reach the queue at the same time.
  uint64_t most_blocks() const;

 private:
  std::optional<wire::Rivals> rivals_;
  Instant next_turn_;
};

}  // namespace pageferry

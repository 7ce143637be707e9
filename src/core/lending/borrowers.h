#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "base/block_map.h"
#include "wire/frames.h"

namespace pageferry {

// The single blocks that vCPUs wait to be lent.
//
// They are too many for every lane to ask for each, as with PendingFaults. So one lane asks at
// once, one more for what is still missing a little later, and then all. So no request is lost with
// a lane, and a storm that is merely slow is not made slower.
class Borrowers {
 public:
  struct Borrower {
    ChunkIndex chunk;
    BlockMask touched = 0;
    BlockMask blocks = 0;  // What it will be lent, which includes `touched`.
    Instant since;
    uint64_t serial = 0;
  };

  Borrowers() { waiting_.reserve(kMaxRequests); }

  // False if there is no room.
  bool add(Borrower borrower) {
    if (waiting_.size() == kMaxRequests) return false;
    borrower.serial = ++serial_;
    waiting_.push_back(borrower);
    return true;
  }

  // Calls `serve(borrower)` for each in `chunks` whose block is settled, and forgets those.
  void serve_settled(ChunkRange chunks, const BlockSet& settled, auto serve) {
    std::erase_if(waiting_, [&](const Borrower& borrower) {
      if (!chunks.contains(borrower.chunk) || (settled[borrower.chunk] & borrower.touched) == 0) {
        return false;
      }
      serve(borrower);
      return true;
    });
  }

  bool empty() const { return waiting_.empty(); }
  size_t size() const { return waiting_.size(); }

  void handle_lane_up(LaneId lane) { asked_[lane.value] = 0; }
  // Only a lane that `leads` asks for what nobody has yet.
  std::optional<wire::Borrow> poll(LaneId lane, bool leads, Instant now) {
    std::optional<wire::Borrow> borrow = leads ? take_next(led_, now) : std::nullopt;
    if (!borrow) borrow = take_next(repeated_, now - kOneRepeatsAfter);
    return borrow ? borrow : take_next(asked_[lane.value], now - kAllRepeatAfter);
  }

 private:
  static constexpr Duration kOneRepeatsAfter = 3ms;
  static constexpr Duration kAllRepeatAfter = 10ms;

  std::optional<wire::Borrow> take_next(uint64_t& last_serial, Instant since) {
    auto next = std::ranges::upper_bound(waiting_, last_serial, {}, &Borrower::serial);
    if (next == waiting_.end() || next->since > since) return {};
    last_serial = next->serial;
    return wire::Borrow{next->chunk, next->blocks};
  }

  std::vector<Borrower> waiting_;  // By serial.
  uint64_t serial_ = 0;
  uint64_t led_ = 0;                              // The last serial that has been sent at all,
  uint64_t repeated_ = 0;                         // that any lane has repeated,
  std::array<uint64_t, LaneId::kCount> asked_{};  // and that each has.
};

}  // namespace pageferry

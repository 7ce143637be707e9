#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "base/block_map.h"
#include "wire/frames.h"

namespace pageferry {

// The single blocks that vCPUs wait to be lent. As with Faults, every lane asks for every one.
class Borrowers {
 public:
  struct Borrower {
    ChunkIndex chunk;
    BlockMask touched = 0;
    BlockMask promised = 0;  // What it will be lent, which includes `touched`.
    BlockMask fetched = 0;   // What the source is asked for, which includes `promised`.
    Instant since;
    uint64_t serial = 0;
  };

  Borrowers() { waiting_.reserve(kMaxRequests); }

  // One that finds no room is not lost: bulk brings every page, and taking it back wakes all.
  void add(Borrower borrower) {
    borrower.serial = ++serial_;
    if (waiting_.size() < kMaxRequests) waiting_.push_back(borrower);
  }

  // Calls `serve(borrower)` for each in `chunks` whose block is settled, and forgets those.
  void serve_settled(ChunkRange chunks, BlockMap settled, auto serve) {
    std::erase_if(waiting_, [&](const Borrower& borrower) {
      if (!chunks.contains(borrower.chunk) || (settled[borrower.chunk] & borrower.touched) == 0) {
        return false;
      }
      serve(borrower);
      return true;
    });
  }

  void handle_lane_up(LaneId lane) { asked_[lane.value] = 0; }
  std::optional<wire::Borrow> poll(LaneId lane) {
    auto next = std::ranges::upper_bound(waiting_, asked_[lane.value], {}, &Borrower::serial);
    if (next == waiting_.end()) return {};
    asked_[lane.value] = next->serial;
    return wire::Borrow{next->chunk, next->fetched};
  }

 private:
  std::vector<Borrower> waiting_;  // By serial.
  uint64_t serial_ = 0;
  std::array<uint64_t, LaneId::kCount> asked_{};  // The last serial that each lane has sent.
};

}  // namespace pageferry

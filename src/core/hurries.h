#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "core/demand.h"
#include "wire/frames.h"

namespace pageferry {

// What the destination would like bulk to bring first. It is only a hint: whatever is dropped here,
// or lost on its way, is left to the sweep.
class Hurries {
 public:
  void add(const wire::Hurry& hurry) {
    hurries_.insert(std::ranges::lower_bound(hurries_, hurry.weight, {}, &wire::Hurry::weight),
                    hurry);
    if (hurries_.size() > kMaxRequests) hurries_.erase(hurries_.begin());
  }

  // Leaves to `demand` what it wants. It may give nothing although more is left, to keep each call
  // short.
  std::optional<Piece> take(Stock& stock, const Demand& demand, uint64_t most_blocks) {
    for (uint64_t tries = 0; tries < kWindowChunks && !hurries_.empty(); ++tries) {
      ChunkRange& rest = hurries_.back().chunks;
      BlockMask unwanted = ~demand.wanted(rest.first).mask;
      if (auto piece = stock.take_due(rest.first, unwanted, most_blocks)) return piece;
      if (++rest.first == rest.limit) hurries_.pop_back();
    }
    return {};
  }

 private:
  std::vector<wire::Hurry> hurries_;  // The last goes first: the heaviest, and of those the oldest.
};

}  // namespace pageferry

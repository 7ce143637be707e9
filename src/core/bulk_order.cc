#include "core/bulk_order.h"

#include <algorithm>

namespace pageferry {

void BulkOrder::handle_hurry(const wire::Hurry& hurry) {
  hurries_.insert(std::ranges::lower_bound(hurries_, hurry.weight, {}, &wire::Hurry::weight),
                  hurry);
  if (hurries_.size() > kMaxRequests) hurries_.erase(hurries_.begin());
}

// What a vCPU waits for is left to the urgent lanes, or it would wait its turn as bulk.
std::optional<Piece> BulkOrder::take(uint64_t most_blocks) {
  for (uint64_t tries = 0; tries < kWindowChunks; ++tries) {
    std::optional<ChunkIndex> chunk = next_hint();
    if (!chunk) break;
    if (auto piece = stock_.take_due(*chunk, ~demand_.wanted(*chunk).mask, most_blocks))
      return piece;
    pass_hint(*chunk);
  }
  return stock_.take_next(demand_.wanted(stock_.sweep()), most_blocks);
}

std::optional<ChunkIndex> BulkOrder::next_hint() {
  return hurries_.empty() ? read_ahead_.next() : hurries_.back().chunks.first;
}

void BulkOrder::pass_hint(ChunkIndex chunk) {
  if (hurries_.empty()) return read_ahead_.handle_done(chunk);
  ChunkRange& rest = hurries_.back().chunks;
  if (++rest.first == rest.limit) hurries_.pop_back();
}

}  // namespace pageferry

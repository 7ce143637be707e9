#include "core/transfer/bulk_order.h"

#include <algorithm>

namespace pageferry {
namespace {

// Toward the end most hints are stale. Faults wait for the lock while those are passed over, so
// each call passes over few.
constexpr int kMostTries = 8;
constexpr uint64_t kMostSkippedChunks = 128;

}  // namespace

void BulkOrder::handle_hurry(const wire::Hurry& hurry) {
  hurries_.insert(std::ranges::lower_bound(hurries_, hurry.weight, {}, &wire::Hurry::weight),
                  hurry);
  if (hurries_.size() > kMaxRequests) hurries_.erase(hurries_.begin());
}

// What a vCPU waits for is left to the urgent lanes, or it would wait its turn as bulk.
std::optional<Piece> BulkOrder::take(Room room) {
  for (int tries = 0; tries < kMostTries; ++tries) {
    std::optional<ChunkIndex> chunk = next_hint();
    if (!chunk) break;
    Footprint wanted = demand_.wanted(*chunk);
    if ((stock_.due(*chunk) & ~wanted.mask) != 0)
      return stock_.take_due(*chunk, ~wanted.mask, room);
    ChunkIndex rest = wanted.chunks.limit;
    skip_hint_to(stock_.first_due(rest, rest + kMostSkippedChunks));
  }
  return stock_.take_next(demand_.wanted(stock_.sweep()), room);
}

std::optional<ChunkIndex> BulkOrder::next_hint() {
  return hurries_.empty() ? read_ahead_.next() : hurries_.back().chunks.first;
}

void BulkOrder::skip_hint_to(ChunkIndex chunk) {
  if (hurries_.empty()) return read_ahead_.skip_to(chunk);
  ChunkRange& rest = hurries_.back().chunks;
  rest.first = chunk;
  if (rest.first >= rest.limit) hurries_.pop_back();
}

}  // namespace pageferry

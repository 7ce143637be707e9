#include "core/transfer/resends.h"

#include <algorithm>

namespace pageferry {
namespace {

// Enough to try a page of 2 MiB on every urgent lane, and then on a bulk one.
constexpr uint64_t kBudgetBytes = 8 * kMiB;
// So many bytes that are delivered pay for one more.
constexpr uint64_t kDeliveredPerResent = 8;
// By then a chunk has been on lanes of both channels. The last copy gets all the time it needs.
constexpr uint8_t kMostTries = kMaxLanesPerChannel + 4;

// A small frame is quick even on a slow path, and says nothing of a large one.
bool is_large(const InFlight& flight) { return flight.payload_bytes >= kChunkBytes / 4; }

}  // namespace

bool Resends::allow(InFlight& flight) {
  bool is_stuck = flight.sequence < prompt_[is_large(flight) ? 1 : 0];
  if (!is_stuck && debt_ >= kBudgetBytes) return false;
  const Batch& batch = std::get<Batch>(flight.payload);
  auto is_spent = [&](const Piece& piece) { return tries_[piece.chunk.value] >= kMostTries; };
  if (std::ranges::any_of(batch, is_spent)) return false;

  for (const Piece& piece : batch) ++tries_[piece.chunk.value];
  if (!is_stuck) debt_ += flight.charged_bytes = flight.payload_bytes;
  return true;
}

void Resends::pardon(const InFlight& flight) {
  if (flight.sequence < delivered_) debt_ = std::min(debt_, kBudgetBytes - 1);
}

void Resends::handle_ack(const InFlight& flight, bool is_prompt) {
  if (is_large(flight)) delivered_ = std::max(delivered_, flight.sequence);
  if (is_prompt) prompt_[0] = std::max(prompt_[0], flight.sequence);
  if (is_prompt && is_large(flight)) {
    prompt_[1] = std::max(prompt_[1], flight.sequence);
    debt_ = 0;  // No copy is in its way any more.
  }
  const auto* batch = std::get_if<Batch>(&flight.payload);
  if (batch == nullptr) return;
  repay(flight.payload_bytes / kDeliveredPerResent);
  for (const Piece& piece : *batch) {
    // A store would take the cache line from all other lanes' cores.
    if (tries_[piece.chunk.value] != 0) tries_[piece.chunk.value] = 0;
  }
}

}  // namespace pageferry

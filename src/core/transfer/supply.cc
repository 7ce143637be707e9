#include "core/transfer/supply.h"

namespace pageferry {

// For a few KiB, a CleanRange frees more memory than any page does. But a small page is less to
// send than a CleanRange, and its vCPU would wait behind all those of a large VM. So a VM that has
// only small pages sends them as bulk. So does one that stands still until its bulk has arrived:
// the urgent lanes would only keep the bulk lanes from both hosts' locks.
bool Supply::has_clean_range(Channel channel) const {
  const bool are_urgent = table_.layout().has_huge_pages() && !sweep_.awaits_rest();
  return table_.has_clean_range() && are_urgent == (channel == Channel::kUrgent);
}

std::optional<ChunkRange> Supply::take_clean_range(Channel channel,
                                                   std::vector<ChunkBlocks>& exceptions) {
  if (!has_clean_range(channel)) return {};
  return table_.take_clean_range(exceptions).transform([](const MostOf& clean) {
    return clean.chunks;
  });
}

void Supply::deliver(const Payload& payload) {
  if (const auto* batch = std::get_if<Batch>(&payload)) {
    // In this order, a page is looked at once, and not for each of its pieces.
    for (const Piece& piece : *batch) table_.handle_delivered(piece);
    for (const Piece& piece : *batch) faults_.handle_delivered(piece);
  } else if (const auto* chunks = std::get_if<ChunkRange>(&payload)) {
    table_.handle_clean_range_delivered(*chunks);
  }
}

void Supply::release(Payload& payload) {
  if (const auto* batch = std::get_if<Batch>(&payload)) {
    for (const Piece& piece : *batch) release(piece);
  } else if (const auto* chunks = std::get_if<ChunkRange>(&payload)) {
    table_.release_clean_range(*chunks);
  } else if (const auto* part = std::get_if<UnsentState::Part>(&payload)) {
    state_.release(*part);
  }
  payload = {};
}

void Supply::release(const Piece& piece) {
  table_.release(piece);
  sweep_.handle_released(piece);
  faults_.handle_released(piece);
}

void Supply::release_part(Piece& piece, BlockMask blocks) {
  sweep_.handle_released(piece);
  faults_.handle_released(piece);
  table_.release_part(piece, blocks);
}

}  // namespace pageferry

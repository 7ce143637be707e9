#pragma once

#include <optional>
#include <vector>

#include "core/transfer/demand.h"
#include "core/transfer/read_ahead.h"
#include "core/transfer/stock.h"

namespace pageferry {

// Decides what bulk sends next: what the destination has asked to be hurried, then what follows
// recent faults, and otherwise the sweep. The first two are only hints. Whatever they drop is left
// to the sweep.
class BulkOrder {
 public:
  BulkOrder(Stock& stock, const Demand& demand)
      : stock_(stock), demand_(demand), read_ahead_(stock.layout().chunk_limit()) {}

  void handle_fault(const Footprint& page) { read_ahead_.handle_fault(page); }
  void handle_hurry(const wire::Hurry& hurry);

  // It may give nothing although more is left, to keep each call short.
  std::optional<Piece> take(Room room);

 private:
  std::optional<ChunkIndex> next_hint();
  void skip_hint_to(ChunkIndex chunk);

  Stock& stock_;
  const Demand& demand_;
  std::vector<wire::Hurry> hurries_;  // The last goes first: the heaviest, and of those the oldest.
  ReadAhead read_ahead_;
};

}  // namespace pageferry

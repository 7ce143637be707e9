#pragma once

#include <optional>
#include <vector>

#include "core/transfer/fault_scheduler.h"
#include "core/transfer/read_ahead.h"
#include "core/transfer/sweep.h"
#include "wire/frames.h"

namespace pageferry {

// Decides what bulk sends next: what the destination has asked to be prefetched, then what follows
// recent faults, and otherwise the sweep. The first two are only hints. Whatever they drop is left
// to the sweep.
class BulkOrder {
 public:
  BulkOrder(Sweep& sweep, const FaultScheduler& fault_scheduler)
      : sweep_(sweep),
        fault_scheduler_(fault_scheduler),
        read_ahead_(sweep.table().layout().chunk_limit()) {}

  void handle_fault(const Footprint& page) { read_ahead_.handle_fault(page); }
  void handle_prefetch(const wire::Prefetch& prefetch);

  // It may give nothing although more is left, to keep each call short.
  std::optional<Piece> take(Room room);

 private:
  std::optional<ChunkIndex> next_hint();
  void skip_hint_to(ChunkIndex chunk);

  Sweep& sweep_;
  const FaultScheduler& fault_scheduler_;
  std::vector<wire::Prefetch>
      prefetches_;  // The last goes first: the heaviest, and of those the oldest.
  ReadAhead read_ahead_;
};

}  // namespace pageferry

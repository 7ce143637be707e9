#pragma once

#include <array>
#include <optional>
#include <variant>
#include <vector>

#include "core/link_scheduler.h"
#include "core/state_parts.h"
#include "core/stock.h"

namespace pageferry {

// Cargo that was taken back is replaced by nothing. Its frame still has to be acknowledged.
using Cargo = std::variant<std::monostate, Piece, ChunkRange, UnsentState::Part>;

// One frame, from when a lane takes its cargo until it is acknowledged.
struct Flight {
  Cargo cargo;
  Priority priority;
  Changes changes;
  bool held = false;  // By the link scheduler.
  Sequence sequence;
  Slot slot;
  Duration place{};  // In the schedule of BulkShare.
  Instant overdue;
};

// What one lane carries.
struct LaneLoad {
  std::optional<Flight> next;  // Taken, and yet to be sent.
  std::vector<Flight> flights;
};
using LaneLoads = std::array<LaneLoad, LaneId::kCount>;

}  // namespace pageferry

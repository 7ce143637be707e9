#pragma once

#include <array>
#include <vector>

#include "core/transfer/in_flight.h"

namespace pageferry {

// Bounds how much is sent again for being late.
//
// A copy rescues a fault from a lane that is stuck. But if it is the path that is slow, a copy only
// makes its queue longer, and takes the blocks from a first try that is still arriving. So copies
// are free only where a later frame has shown the path to be quick, and otherwise come out of a
// budget. A frame that is not sent again is not lost: it arrives, or its lane goes down.
class Resends {
 public:
  explicit Resends(const Layout& layout) : tries_(layout.chunk_limit().value) {}

  // If true, the flight, which has a batch, is to be taken back.
  bool allow(InFlight& flight);
  // For a flight on a bulk lane while no urgent lane has any. If a later frame has arrived, however
  // slowly, nothing is left to show a quick path or to pay the debt, and it gets one more copy.
  void pardon(const InFlight& flight);
  // `is_prompt` says that it came as soon as on an idle path between idle hosts.
  void handle_ack(const InFlight& flight, bool is_prompt);
  // It never arrived, so its copy was no waste.
  void handle_lost(const InFlight& flight) { repay(flight.charged_bytes); }

 private:
  void repay(uint64_t bytes) { debt_ -= std::min(debt_, bytes); }

  std::vector<uint8_t> tries_;  // By chunk, since any of it was last delivered.
  uint64_t debt_ = 0;
  Sequence delivered_;                // The latest large frame.
  std::array<Sequence, 2> prompt_{};  // The latest such frame of any size, and of the large ones.
};

}  // namespace pageferry

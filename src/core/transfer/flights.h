#pragma once

#include "core/link/flow.h"
#include "core/transfer/crew.h"
#include "core/transfer/in_flight.h"
#include "core/transfer/resends.h"
#include "core/transfer/supply.h"

namespace pageferry {

// What has been sent, until it is acknowledged. It goes back to the Supply if its lane goes down,
// or if a vCPU waits for it while it is held up.
class Flights {
 public:
  // It alone changes `lanes`.
  Flights(LaneLoads& lanes, Supply& supply, Flow& flow, Crew& crew, Wakeups& wakeups);

  // It has won this slot on the link.
  void add(LaneId lane, const InFlight& flight, const Slot& slot);
  bool has_any(LaneId lane) const { return !lanes_[lane.value].flights.empty(); }
  bool has_any() const;

  Result<> handle_ack(LaneId lane, const wire::Ack& ack, Instant now, Duration unread_for);
  Result<> handle_mismatch(LaneId lane, const wire::Mismatch& mismatch);
  // None of the lane's frames can still arrive.
  void handle_lost(LaneId lane);

  // These take payloads back, though their frames still have to be acknowledged.
  void release_all();
  // What is waited for, and held up.
  void rescue_overdue(Instant now);
  // The few blocks that bulk has of this page, so that they are sent again as urgent.
  void overtake_bulk(const Footprint& page);

 private:
  bool is_urgent_silent(Instant now) const;
  void doubt_silent_lanes(Instant now);
  void give_up_urgent_before(Sequence arrived, Instant now);
  void release(InFlight& flight);

  LaneLoads& lanes_;
  Supply& supply_;
  Flow& flow_;
  Crew& crew_;
  Wakeups& wakeups_;
  Resends resends_;
  Instant urgent_heard_;  // When an urgent lane last brought an acknowledgement.
};

}  // namespace pageferry

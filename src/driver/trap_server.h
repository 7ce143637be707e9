#pragma once

#include <memory>
#include <span>

#include "driver/receive_context.h"
#include "driver/seam/connection.h"

namespace pageferry::driver {

// Takes a VM's faults from the kernel, asks the source for their pages, and maps those that are
// here already. It has no thread: the one of kAskingLane calls it between frames, and also while
// that lane is down. So no thread has to be woken between a trap and its request.
class TrapServer {
 public:
  // The thread of this lane serves the traps. A source keeps memory off it while it has others.
  static constexpr LaneId kAskingLane = LaneId::of(Channel::kUrgent, 0);

  explicit TrapServer(const ReceiveContext& context);

  // Stands for the lane's event in a wait, which then also ends at a trap.
  Event& event() const { return event_; }
  // False once the VM traps no more. Destroy it then.
  bool is_needed() const { return is_needed_; }

  // Deals with the traps that are waiting, and does not wait for more. Without a connection, the
  // core has another lane ask. A failure is the connection's, and loses no trap.
  Result<> serve(Connection* connection);

 private:
  Result<> hand_in(std::span<const Fault> faults, Connection* connection);
  void tell_grantor() const;
  void place_sealed() const;

  const ReceiveContext& context_;
  Runtime& runtime_;
  const std::unique_ptr<FaultReader> reader_;
  Event& event_;
  bool is_needed_ = true;
  // The pages of the latest traps. They are members only to spare allocating them.
  std::vector<PageIndex> awaited_;
  std::vector<PageIndex> sealed_;
};

}  // namespace pageferry::driver

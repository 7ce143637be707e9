#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/synchronized.h"
#include "core/migration/destination.h"
#include "driver/host.h"
#include "driver/placement_driver.h"
#include "driver/seam/connection.h"
#include "driver/seam/environment.h"
#include "driver/shared_core.h"

namespace pageferry::driver {

// In a storm every lane queues for the lock, and a turn costs more than what is done in it.
inline constexpr size_t kRequestsPerTurn = 32;
using Requests = FixedVector<wire::Request, kRequestsPerTurn>;

// What the threads of an arriving VM share.
struct ReceiveContext {
  Host& host;
  Environment& environment;
  const AttemptId attempt;
  SharedCore<Destination>& core;
  Background& background;
  const Layout& layout;
  // Set before the core lets a lane write or place anything.
  const std::shared_ptr<ArrivingVm>& vm;
  Synchronized<std::vector<std::byte>> state;
  std::unique_ptr<PlacementDriver> placement = std::make_unique<PlacementDriver>();

  // Maps sealed pages into the VM. Returns false if the kernel has declined.
  bool place(std::span<const PageRange> runs, Wake wake = Wake::kWaiters,
             std::optional<LaneId> lane = {}) const;
  // Tells the host's other arriving VMs how this one stands, and puts their news into `status`.
  // Sources on other hosts know nothing of each other, so the heartbeat tells them.
  void exchange_news(wire::Status& status, LaneId lane) const;
  // Sends a frame on the lane's connection, and traces it if it asks for memory.
  Result<> send(Connection& connection, LaneId lane, const wire::Frame& frame) const;
};

}  // namespace pageferry::driver

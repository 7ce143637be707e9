#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/layout.h"
#include "core/driving.h"
#include "wire/frames.h"

namespace pageferry {

// How what has arrived at the destination gets into the VM. Unless a migration asks for page
// lending, it is WholePages, and none of these methods does anything.
class Placement {
 public:
  virtual ~Placement() = default;

  // A frame may have settled blocks of `chunks`. The pages that are left in `sealed` are then
  // mapped whole by the lane that brought the frame.
  virtual void handle_settled(ChunkRange chunks, std::vector<PageRange>& sealed, Instant now) = 0;

  // What it asks of the source besides the pages that vCPUs wait for. `up` includes `lane`.
  virtual std::optional<wire::Frame> poll_lane(LaneId lane, LaneSet up, Instant now) = 0;
  virtual void handle_lane_up(LaneId lane) = 0;
  virtual Wakeups poll_wakeups(LaneSet up) = 0;

  // What the migration still has to wait for once all memory has arrived, if anything.
  virtual std::optional<std::string_view> unfinished_work() const = 0;
  // For operators.
  virtual std::optional<wire::LendingFigures> figures() const = 0;
};

// Each page is mapped as soon as it is sealed, and not before.
class WholePages final : public Placement {
 public:
  void handle_settled(ChunkRange, std::vector<PageRange>&, Instant) override {}
  std::optional<wire::Frame> poll_lane(LaneId, LaneSet, Instant) override { return {}; }
  void handle_lane_up(LaneId) override {}
  Wakeups poll_wakeups(LaneSet) override { return {}; }
  std::optional<std::string_view> unfinished_work() const override { return {}; }
  std::optional<wire::LendingFigures> figures() const override { return {}; }
};

}  // namespace pageferry

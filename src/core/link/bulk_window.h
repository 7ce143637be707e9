#pragma once

#include <optional>
#include <vector>

#include "base/limits.h"
#include "core/driving.h"
#include "core/link/pacer.h"

namespace pageferry {

// Holds the bulk that a host has in flight to what one round trip can carry, over all migrations.
// That is all that can pile up when the link stops for a moment, before anything is known to be
// late.
//
// Paths differ in length, so each frame takes the share of the window that its time on the link is
// of its own round trip. An overdue frame may be queued on the link, or stuck beyond it. It counts
// until a later frame has overtaken it, and while all are overdue, one at a time is sent to try,
// ever more rarely, once earlier frames have stopped arriving.
class BulkWindow {
 public:
  BulkWindow() { frames_.reserve(kMaxFlights); }

  void handle_sent(MigrationId migration, const Slot& slot, Duration round_trip, Instant overdue);
  // Urgent frames are reported too, since they can overtake.
  void handle_delivered(const Slot& slot, Instant now);
  void handle_lost(const Slot& slot);
  void forget(MigrationId migration);

  // Nothing if a frame may be sent now. Otherwise it says when to ask again, because the
  // acknowledgement that makes room may go to another migration. One of several `senders` to a
  // destination gets only its part of the window, since the other hosts fill the rest.
  std::optional<Wait> poll(MigrationId migration, uint64_t senders, Instant now);

  // Lets the link run dry, and then lets that migration send first, so that it sees its bare path.
  void drain_for(MigrationId migration, Duration round_trip, Instant now);
  bool is_reserved_for(MigrationId migration, Instant now) const {
    return is_draining(now) && migration == drain_.migration;
  }
  bool is_draining(Instant now) const { return now < drain_.reserved_until; }

 private:
  struct Frame {
    MigrationId migration;
    uint64_t position;
    double share;
    Instant sent;
    Instant overdue;
  };

  struct Drain {
    MigrationId migration;
    Instant dry;
    Instant reserved_until;
  };

  std::vector<Frame> frames_;  // In the order in which they were sent.
  uint64_t furthest_delivered_ = 0;
  Instant last_delivery_;
  Drain drain_;
};

}  // namespace pageferry

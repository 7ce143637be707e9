#pragma once

#include <map>

#include "agent/observing/fault_parts.h"
#include "base/layout.h"
#include "core/migration/observation.h"
#include "pageferry/v1/recording.pb.h"

namespace pageferry {

// One side's account of a migration's slowest faults, and the events around them. The ring forgets
// those within a second or two, so look() has to be called far more often.
//
// The destination knows which faults were slowest. The source hears that in its notes.
class SlowFaults {
 public:
  using List = google::protobuf::RepeatedPtrField<v1::SlowFault>;

  // The ring outlives it. `migration` is its number in the ring.
  SlowFaults(const driver::EventRing& ring, const Layout& layout, uint16_t migration, Rate nominal,
             Duration heartbeat)
      : ring_(ring),
        layout_(layout),
        migration_(migration),
        nominal_(nominal),
        look_back_(heartbeat * 5 / 4) {}

  void look(const Observation& seen, const v1::Facts& heard, Instant now);
  // All that a source does in look(). It needs no migration, and so serves after the end too.
  void hear(const List& heard, Instant now);

  // Slowest first.
  List list() const;
  v1::Trace trace() const;

 private:
  struct Kept {
    std::optional<v1::SlowFault> fault;  // Nothing if this host has no part of it.
    std::vector<TraceEvent> events;
    std::vector<Interval> windows;  // In which it has all events.
  };

  void look_at_destination(const Observation& seen, Instant now);
  void forget_the_overtaken();
  std::optional<Instant> time_of(Sequence frame) const;
  void keep(v1::SlowFault fault, Interval time, const Surroundings& around);

  const driver::EventRing& ring_;
  const Layout layout_;
  const uint16_t migration_;
  const Rate nominal_;
  const Duration look_back_;  // Each lane that is up has an event in so much time.
  Instant started_;
  uint64_t epoch_ = 0;
  Rate link_rate_ = nominal_;
  uint64_t first_number_ = 0;
  std::vector<uint64_t> order_;    // The numbers of the slowest,
  std::map<uint64_t, Kept> kept_;  // and what is known of each.
};

}  // namespace pageferry

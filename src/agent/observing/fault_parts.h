#pragma once

#include <optional>

#include "agent/observing/spans.h"

// Says where the time of one fault went, by following the frame that completed its page:
//
//   destination   trap .. asks                                       arrives .. read .. placed
//   source                      arrives .. heard .. compared .. sent
//
// Each host accounts for its own stretches, from its own events and by its own clock. What neither
// accounts for was spent between the kernels of the two.
namespace pageferry {

// All events of a host, from well before a fault until after it, and one migration's spans.
struct Surroundings {
  Surroundings(std::vector<TraceEvent> all, uint16_t its_migration, Instant end)
      : events(std::move(all)), migration(its_migration), spans(spans_of(events, migration, end)) {}

  std::vector<TraceEvent> events;
  uint16_t migration;
  std::vector<ThreadSpan> spans;
};

// Fills in the fault's parts, `away_ns`, `frame` and `came_as_bulk`.
void split_at_destination(const Surroundings& around, Interval time, ChunkRange page,
                          v1::SlowFault& fault);

// `heard` is the destination's half. Fills in the parts of this host's, and returns the time that
// they come from. Nothing if the frame is not among the events.
std::optional<Interval> split_at_source(const Surroundings& around, const v1::SlowFault& heard,
                                        Rate link, v1::SlowFault& fault);

}  // namespace pageferry

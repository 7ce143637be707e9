#include "core/observation.h"

#include "core/destination.h"
#include "core/source.h"

namespace pageferry {

Duration Observation::stall() const {
  Duration sum{};
  for (const Stalls::Account& account : stalls) sum += account.settled(time).total;
  return sum;
}

void Source::observe(Observation& into, Instant now) const {
  into.time = std::min(now, ledger_.record().ended);
  into.summary = summary(now);
  into.cuts = links_.cuts();
  into.examined_bytes = sender_.examined_bytes();
  into.round_trip = sender_.round_trip();
}

void Destination::observe(Observation& into, Instant now) const {
  into.time = std::min(now, ledger_.record().ended);
  into.summary = summary(now);
  into.cuts = links_.cuts();
  into.fault_times = faults_.histogram();
  into.stalls.assign(stalls_.accounts().begin(), stalls_.accounts().end());
  into.most_waiting = stalls_.most_waiting();
}

}  // namespace pageferry

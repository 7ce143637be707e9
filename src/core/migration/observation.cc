#include "core/migration/observation.h"

namespace pageferry {

Duration Observation::stall() const {
  Duration sum{};
  for (const Stalls::Account& account : stalls) sum += account.settled(time).total;
  return sum;
}

}  // namespace pageferry

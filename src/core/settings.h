#pragma once

#include "base/units.h"

namespace pageferry {

// What an operator may set of the core's decisions. docs/configuration.md explains each.
struct Settings {
  Duration silence = 250ms;
  Duration max_blackout = 20ms;
  Duration peer_timeout = 15s;
  Duration pause_timeout = 5s;

  Duration heartbeat() const { return silence / 5; }
  // A lane is given up after this long without a byte, which leaves time to notice it.
  Duration patience() const { return silence * 4 / 5; }
};

}  // namespace pageferry

#pragma once

#include <algorithm>

#include "base/fingerprint.h"
#include "base/units.h"

namespace pageferry {

// What an operator may set of the core's decisions. docs/configuration.md explains each.
struct Settings {
  Duration silence = 250ms;
  Duration max_blackout = 30ms;
  Duration long_first_pass = 1s;
  Duration peer_timeout = 15s;
  Duration pause_timeout = 5s;
  uint64_t tag_memory = 192 * kMiB;

  struct Lending {
    uint64_t budget_percent = 2;
    uint64_t least_budget = 256 * kMiB;
    uint64_t mappings = 32768;  // Half of what the kernel allows a process by default.

    uint64_t budget_for(uint64_t vm_bytes) const {
      return std::max(least_budget, vm_bytes * budget_percent / 100);
    }
  } lending;

  Rate comparing{24e9};  // Of the whole hash pool, for forecasts.

  // Whether the source of such a VM keeps the tags of all that it sends, or asks for those it
  // needs.
  bool keeps_tags(uint64_t vm_bytes) const {
    return vm_bytes / kBlockBytes * sizeof(Tags) <= tag_memory;
  }
  Duration heartbeat() const { return silence / 5; }
  // A wait this long is reported. It comes before any timeout, whose reason has to name the wait.
  Duration notable_wait() const { return std::min({silence, peer_timeout, pause_timeout}); }
  // A lane is given up after this long without a byte, which leaves time to notice it.
  Duration patience() const { return silence * 4 / 5; }
};

}  // namespace pageferry

#pragma once

#include <algorithm>

#include "base/fingerprint.h"
#include "base/ids.h"
#include "base/units.h"

namespace pageferry {

// What an operator may set of the core's decisions. docs/configuration.md explains each.
struct Settings {
  Duration silence = 250ms;
  Duration max_blackout = 40ms;
  // Putting the log off spares the guest one round of traps. It is off by default, since an order
  // of postcopy before the end of the second pass then has the whole VM hashed after the pause.
  // Lower it only where no such order comes: see journal/decisions/log-from-the-start.md.
  static constexpr Duration kNoPassIsLong = 24h;
  Duration long_first_pass = kNoPassIsLong;
  Duration peer_timeout = 15s;
  Duration pause_timeout = 5s;
  uint64_t tag_memory = kMaxVmBytes / kBlockBytes * sizeof(Tags);

  struct Lending {
    uint64_t budget_percent = 2;
    uint64_t least_budget = 256 * kMiB;
    uint64_t mappings = 32768;  // Half of what the kernel allows a process by default.

    uint64_t budget_for(uint64_t vm_bytes) const {
      return std::max(least_budget, vm_bytes * budget_percent / 100);
    }
  } lending;

  Rate comparing{24e9};  // Of the whole hash pool, for forecasts.

  // The source keeps the tags of what it sends of the chunks before this, and asks for the others'.
  ChunkIndex kept_tags_limit() const { return {tag_memory / (kChunkBlocks * sizeof(Tags))}; }
  Duration heartbeat() const { return silence / 5; }
  // A wait this long is reported. It comes before any timeout, whose reason has to name the wait.
  Duration notable_wait() const { return std::min({silence, peer_timeout, pause_timeout}); }
  // A lane is given up after this long without a byte, which leaves time to notice it.
  Duration patience() const { return silence * 4 / 5; }
};

}  // namespace pageferry

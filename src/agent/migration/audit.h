#pragma once

#include <functional>

#include "core/handover/ledger.h"
#include "memory/guest_memory.h"

// A block that tracking calls clean is settled without being read after the pause. If tracking has
// missed a write, the destination has stale bytes. Once the move has completed, the source reads
// those blocks after all. That mends nothing, but the ending then tells the truth.
namespace pageferry {

struct AuditResult {
  uint64_t stale_blocks = 0;
  bool is_complete = true;  // Every block could be read and checked.

  Audit verdict() const {
    return stale_blocks > 0 ? Audit::kStale : is_complete ? Audit::kClean : Audit::kUnknown;
  }
};

// Returns some blocks of a chunk, on any thread.
using BlocksOf = std::function<BlockMask(ChunkIndex)>;

// Compares the `trusted` blocks of `memory` with what the destination holds: the bytes of their
// fingerprints, or zeros where none were sent. It takes no lock, and works on up to `threads` new
// threads of ordinary priority, so that faults of other VMs come first. Those call `gives_up`.
AuditResult audit_memory(const Ledger& ledger, const GuestMemory& memory, const BlocksOf& trusted,
                         unsigned threads, const std::function<bool()>& gives_up);

}  // namespace pageferry

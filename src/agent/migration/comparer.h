#pragma once

#include "core/handover/ledger.h"
#include "core/transfer/piece.h"
#include "delta/fingerprinter.h"
#include "memory/guest_memory.h"

namespace pageferry {

// Finds the blocks that still match their fingerprints, for the host's hash pool. It writes to
// neither memory nor fingerprints, and any number of threads may use it at once.
class Comparer {
 public:
  // Only the ledger's key, layout and fingerprints are used, which need no lock.
  explicit Comparer(const Ledger& ledger) : ledger_(ledger), hash_(ledger.record().key) {}

  // A piece that cannot be read is left as it is.
  void compare(Piece& piece, const GuestMemory& memory) const;

 private:
  const Ledger& ledger_;
  const Fingerprinter hash_;
};

}  // namespace pageferry

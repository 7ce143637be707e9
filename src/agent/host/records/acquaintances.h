#pragma once

#include <filesystem>
#include <map>

#include "base/ids.h"
#include "base/mutex.h"
#include "net/acquaintance.h"
#include "os/link_store.h"

namespace pageferry {

// The certificates that peers have shown in the latest migrations. A lane that is never cut
// outlasts their dates, so one that is cut may connect again with them, or hear how its migration
// has ended. They begin nothing new.
//
// They are kept in links beside the socket for VMMs, which outlive the agent and cost no wait for a
// disk. A ledger would not do, since its VMM could choose whom we trust. Any thread may use this.
class Acquaintances {
 public:
  static constexpr size_t kKept = 1024;

  explicit Acquaintances(const std::filesystem::path& vmm_socket);

  void note(MigrationId id, const PeerChain& chain);
  // Whether it is the chain of that migration's latest lane, or a renewal of it: one of the same
  // name that lasts longer.
  bool knows(MigrationId id, const PeerChain& chain) const;
  bool knows_from_any(const PeerChain& chain) const;
  bool empty() const;

 private:
  struct Entry {
    PeerChain chain;
    uint64_t number = 0;  // The lowest is forgotten first.
  };

  const LinkStore links_;
  mutable CheckedMutex mutex_;
  std::map<uint64_t, Entry> entries_ PF_GUARDED_BY(mutex_);
  uint64_t last_number_ PF_GUARDED_BY(mutex_) = 0;
};

}  // namespace pageferry

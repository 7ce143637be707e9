#pragma once

#include <vector>

#include "vmm/library/own_memory.h"

namespace pageferry::vmm {

// A second mapping of an arriving VM's regions, all of it on the VM's own userfaultfd. An agent
// that knows no stripes is given these addresses in place of the guest's, and FaultRelay stands
// between the two. The guest's mapping is left as it is, since no range can change its userfaultfd
// without a moment in which it does not trap. journal/decisions/stripes-and-rollback.md has more.
//
// That agent keeps the addresses for as long as it runs, so the mirror lasts until the VMM
// detaches.
class Mirror {
 public:
  // `memory` outlives this object.
  explicit Mirror(const OwnMemory& memory);
  Mirror(const Mirror&) = delete;
  Mirror& operator=(const Mirror&) = delete;
  ~Mirror();

  // Maps the region unless it is mapped already. The new mapping traps, and is closed.
  Result<> add(size_t region);
  // Where the region's mirror starts, or 0 if it has none.
  uint64_t address(size_t region) const { return reinterpret_cast<uintptr_t>(starts_[region]); }

  Result<> open() const;
  // Makes every call of await() fail, also those that are waiting, until the next open().
  void close() const;
  // Waits until the agent lets the VM have this page. False if it has not, which may be temporary.
  bool await(Extent page) const;

  // Unmaps the mirror's pages, and leaves the files as they are.
  void drop_pages() const;

 private:
  // Calls `use(start, bytes)` for each region that has a mirror.
  void for_each(auto use) const;

  const OwnMemory& memory_;
  std::vector<std::byte*> starts_;
};

}  // namespace pageferry::vmm

#pragma once

#include <condition_variable>
#include <filesystem>
#include <vector>

#include "base/mutex.h"
#include "memory/guest_memory.h"

namespace pageferry {

// Tells whether the huge pages that an arriving VM lacks are sure to be there, without zeroing
// them. The kernel's reservation is for no NUMA node and no cgroup, so the VMs that have yet to
// allocate theirs are counted against those too. A host has one, which outlives its claims.
class HugeReserve {
 public:
  // One VM's place in the line. Any thread may use it.
  class Claim {
   public:
    Claim(HugeReserve& reserve, const GuestMemory& memory) : reserve_(reserve), memory_(memory) {}
    Claim(const Claim&) = delete;
    ~Claim() { withdraw(); }

    // Has the kernel set the pages aside, until the files are emptied or go. Returns false if they
    // cannot be promised. Only allocating then tells whether there are enough, since a host may
    // make more on demand. Call it once.
    bool make();
    // As GuestMemory::allocate(), for each huge page once. A VM that might take the pages of those
    // ahead of it in the line first waits until they have theirs.
    Result<> allocate(Extent extent);
    // No more pages will be wanted. A call of allocate() that waits for others then fails.
    void withdraw();

   private:
    friend HugeReserve;

    HugeReserve& reserve_;
    const GuestMemory& memory_;
    // The reserve's mutex covers these.
    uint64_t unallocated_bytes_ = 0;
    bool yields_ = false;
  };

  // /proc and /sys are read below `root`.
  explicit HugeReserve(std::filesystem::path root = "/") : root_(std::move(root)) {}

  // For an agent that stops. Its claims are withdrawn, but their pages stay promised, so no claim
  // that waits for others may go on.
  void close();

 private:
  bool has_room_for_all(uint64_t page_bytes) const PF_REQUIRES(mutex_);
  // Of the regions that may take such pages from one of `nodes`, or from any if that is 0.
  uint64_t lacking_bytes(uint64_t page_bytes, uint64_t nodes) const PF_REQUIRES(mutex_);

  const std::filesystem::path root_;
  CheckedMutex mutex_;
  std::condition_variable left_;
  bool is_closed_ PF_GUARDED_BY(mutex_) = false;
  std::vector<const Claim*> line_ PF_GUARDED_BY(mutex_);  // Oldest first.
};

}  // namespace pageferry

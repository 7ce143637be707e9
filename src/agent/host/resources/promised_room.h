#pragma once

#include <map>
#include <vector>

#include "base/mutex.h"
#include "memory/guest_memory.h"
#include "vmm/session.h"

namespace pageferry {

// The small pages that this host has promised to arriving VMs. The kernel calls them free until
// they are written. Each promise is also in its migration's ledger, from which a restarted agent
// enters it again. Any thread may use this.
class PromisedRoom {
 public:
  // Promises the VM all its small pages but `hole_bytes`, if there is room for them.
  Result<> promise(const VmmSession& vm, uint64_t hole_bytes, uint64_t free_bytes) {
    ScopedLock lock(mutex_);
    PF_TRY(vm.memory().check_room(hole_bytes, free_bytes, promises_beside(vm)));
    hole_bytes_[&vm] = hole_bytes;
    return {};
  }

  // Fails as promise() would for lack of room in the VM's file systems, and promises nothing.
  Result<> check_files(const VmmSession& vm, uint64_t hole_bytes) {
    ScopedLock lock(mutex_);
    return vm.memory().check_room(hole_bytes, UINT64_MAX, promises_beside(vm));
  }

  // Enters what an earlier agent has promised, whether or not there is room for it now.
  void keep(const VmmSession& vm, uint64_t hole_bytes) {
    ScopedLock lock(mutex_);
    hole_bytes_[&vm] = hole_bytes;
  }

  // Call this before the session goes.
  void forget(const VmmSession& vm) {
    ScopedLock lock(mutex_);
    hole_bytes_.erase(&vm);
  }

 private:
  std::vector<GuestMemory::Promise> promises_beside(const VmmSession& vm) const
      PF_REQUIRES(mutex_) {
    std::vector<GuestMemory::Promise> promises;
    for (const auto& [other, holes] : hole_bytes_) {
      if (other != &vm && other->alive() && !other->gone())
        promises.push_back({&other->memory(), holes});
    }
    return promises;
  }

  CheckedMutex mutex_;
  std::map<const VmmSession*, uint64_t> hole_bytes_ PF_GUARDED_BY(mutex_);
};

}  // namespace pageferry

#pragma once

#include "vmm/qemu/inspect/ram.h"

namespace pageferry::qemu {

// A sync fetches KVM's log of all memory, which takes 6 ms at 768 GiB. While syncs are held, they
// leave the marks of the memory backends in KVM, where the next one finds them. Each method needs a
// BigLock. QEMU calls into this, so it lasts until QEMU exits.
class KvmSyncs {
 public:
  explicit KvmSyncs(const Ram& ram) : ram_(ram) {}

  // It finds KVM's listeners by following QEMU's list from `listener`, a MemoryListener of the
  // guest's address space. If it finds none, syncs go on as before.
  void hold(void* listener);
  // Returns whether a sync has left something out since hold(), and so has to be repeated.
  bool release();

 private:
  struct Section;
  using Sync = void(void* listener, Section*);

  void wrap_listeners_after(void** listener);
  void sync(void* listener, Section* section);

  const Ram& ram_;
  Sync* kvms_sync_ = nullptr;
  bool is_held_ = false;
  bool has_left_out_ = false;
};

}  // namespace pageferry::qemu

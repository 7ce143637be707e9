#pragma once

#include <atomic>
#include <vector>

#include "os/fd.h"
#include "vmm/qemu/inspect/devices.h"
#include "vmm/qemu/run_control/gate.h"

namespace pageferry::qemu {

// Watches for whatever can change guest memory without a mark in QEMU's dirty log, or take a mark
// away. QEMU calls into it, so it lasts until QEMU exits.
class LogGuard {
 public:
  LogGuard(const Ram& ram, const Devices& devices, const Gate& gate)
      : ram_(ram), devices_(devices), gate_(gate) {}

  // These two need a BigLock. Between them QEMU discards no memory, whatever a balloon asks for.
  Result<> start();
  void stop();

  // Fails, with the reason, if the log may have missed a write since start().
  Result<> check() const;
  // Gives check() a reason, which has to be a literal, unless it has one.
  void distrust(const char* reason);

  // The adapter's own migration leaves the marks of the memory backends alone.
  void expect_own_migration(bool expected) { own_migration_ = expected; }
  bool expects_own_migration() const { return own_migration_; }

  // A MemoryListener of the guest's address space that has the lowest priority, once started.
  void* listener() { return listener_.guard != nullptr ? &listener_ : nullptr; }

 private:
  // The start of QEMU's MemoryRegionSection.
  struct Section {
    uint64_t size[2];
    MemoryRegion* region;
  };

  // QEMU's MemoryListener, with room to spare.
  struct Listener {
    void* begin_commit_region_add[3] = {};
    void (*region_del)(Listener* self, Section* section) = nullptr;
    void* rest[32] = {};
    LogGuard* guard = nullptr;
  };

  // QEMU's DeviceListener, with room to spare.
  struct DeviceListener {
    void (*realize)(DeviceListener* self, Object* device) = nullptr;
    void* rest[16] = {};
    LogGuard* guard = nullptr;
  };

  void add_hooks();

  Linker link_;
  void* guest_address_space_ = link_("address_space_memory");
  void (*add_listener_)(Listener*, void* address_space) = link_("memory_listener_register");
  void (*add_device_listener_)(DeviceListener*) = link_("device_listener_register");
  void (*on_migration_step_)(Notifier*) = link_("precopy_add_notifier");
  int (*disable_discards_)(bool) = link_("ram_block_discard_disable");

  const Ram& ram_;
  const Devices& devices_;
  const Gate& gate_;
  uint64_t resets_at_start_ = 0;
  Listener listener_;
  DeviceListener device_listener_;
  Notifier notifier_;
  Fd file_changes_;
  std::atomic<bool> own_migration_ = false;
  std::atomic<const char*> reason_ = nullptr;
};

}  // namespace pageferry::qemu

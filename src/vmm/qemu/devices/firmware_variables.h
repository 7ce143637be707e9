#pragma once

#include <vector>

#include "os/fd.h"
#include "vmm/qemu/inspect/devices.h"

namespace pageferry::qemu {

// A firmware's variables travel with the devices' state, and have to reach the destination's file.
// QEMU writes a flash too late, only once the VM runs. It writes the file of a `uefi-vars` device
// too soon, as it loads a VM that may yet stay at its source. This has both written when the disks
// are taken, even if another cannot be. Each method needs a BigLock.
class FirmwareVariables {
 public:
  explicit FirmwareVariables(const Devices& devices) : devices_(devices) {}

  // At a destination that waits. Before QEMU 11, a variable has to be cleared for its load.
  void find(bool needs_clearing);
  Result<> expect_load();
  // It does nothing unless that has come before. As in QEMU, a write that fails is only logged.
  void store();

 private:
  struct File {
    int* descriptor;  // The device's own.
    Fd set_aside;     // What that was, while the device writes to a memfd.
  };

  // The start of QEMU's ObjectProperty.
  struct Property {
    void* texts_and_functions[8];
    void* field;
  };

  bool take_drive(Object* flash) const;
  Result<> store_flash(Object* flash) const;

  Linker link_;
  Object* (*root_)() = link_("object_get_root");
  Property* (*find_property_)(Object*, const char* name) = link_("object_property_find");
  char** (*address_of_)(Object*, void* field) = link_("object_field_prop_ptr");
  void* (*drive_of_)(Object* flash) = link_("pflash_cfi01_get_blk");
  MemoryRegion* (*memory_of_)(Object* flash) = link_("pflash_cfi01_get_memory");
  void* (*start_of_)(MemoryRegion*) = link_("memory_region_get_ram_ptr");
  int64_t (*size_of_)(MemoryRegion*) = link_("memory_region_size");
  bool (*is_writable_)(void* drive) = link_("blk_is_writable");
  int (*write_)(void* drive, int64_t offset, int64_t bytes, const void* data,
                int flags) = link_("blk_pwrite");
  // This came with QEMU 7.1, before which `write_` took other arguments.
  [[maybe_unused]] void* is_recent_ = link_("bdrv_co_pwrite_sync");

  const Devices& devices_;
  std::vector<Object*> flashes_;  // Neither kind can be unplugged.
  std::vector<File> files_;
  bool needs_clearing_ = false;
  std::vector<Object*> due_flashes_;
};

}  // namespace pageferry::qemu

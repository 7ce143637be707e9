#pragma once

#include <atomic>

#include "vmm/qemu/hooks/exports.h"
#include "vmm/qemu/hooks/monitor.h"

namespace pageferry::qemu {

// As QEMU loads a PCI device's configuration, it maps each BAR, a bridge's windows and the device's
// DMA one by one. After each it works out anew what every address space of the machine sees, which
// is most of the load of a q35 machine. This has it do that once for each device.
// QEMU calls into this, so it lasts until QEMU exits.
class PciMappings {
 public:
  explicit PciMappings(const Exports& qemu) : qemu_(qemu) {}

  // Call it once, before a load. If it fails, QEMU loads as it would have. It takes the big lock.
  Result<> install(Monitor& monitor);
  // Whether the stream that QEMU loads is ours. Any other might keep it waiting in mid-device.
  void expect_load(bool expected) { expects_load_ = expected; }

 private:
  using Load = int(void* stream, void* field, size_t bytes, const void* description);

  Linker link_;
  const void* const* device_description_ = link_("vmstate_pci_device");
  void (*begin_transaction_)() = link_("memory_region_transaction_begin");
  void (*commit_transaction_)() = link_("memory_region_transaction_commit");

  const Exports& qemu_;
  Load* load_configuration_ = nullptr;
  std::atomic<bool> expects_load_ = false;
};

}  // namespace pageferry::qemu

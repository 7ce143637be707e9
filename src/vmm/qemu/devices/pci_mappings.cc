#include "vmm/qemu/devices/pci_mappings.h"

#include "vmm/qemu/hooks/build.h"
#include "vmm/qemu/hooks/descriptions.h"

namespace pageferry::qemu {
namespace {

// The configuration is the second of a device's fields, and its VMStateInfo is named within these.
constexpr size_t kWordsOfTwoFields = 30;

PciMappings* installed = nullptr;  // QEMU gives the hook no context.

}  // namespace

Result<> PciMappings::install(Monitor& monitor) {
  PF_TRY(check_build(monitor, {"7.2", "10.0"}, "mapping a PCI device in one step"));
  PF_TRY(link_.check());
  const void* const* fields = find_named(device_description_, kWordsOfDescription, "version_id");
  const void* const* info = find_named(fields, kWordsOfTwoFields, "pci config");
  if (info == nullptr) return fail("its PCI devices have an unknown layout");
  auto** hook = reinterpret_cast<Load**>(const_cast<void**>(&info[1]));
  PF_TRY(make_writable(static_cast<void*>(hook)));
  BigLock lock(qemu_);
  installed = this;
  load_configuration_ = *hook;
  *hook = [](void* stream, void* field, size_t bytes, const void* description) {
    const bool is_ours = installed->expects_load_;
    if (is_ours) installed->begin_transaction_();
    const int status = installed->load_configuration_(stream, field, bytes, description);
    if (is_ours) installed->commit_transaction_();
    return status;
  };
  return {};
}

}  // namespace pageferry::qemu

#include "vmm/libvirt/virtio_mem_offer.h"

#include "vmm/libvirt/qmp.h"
#include "vmm/qemu/hooks/exports.h"

namespace pageferry::libvirt {
namespace {

constexpr uint64_t kUnpluggedInaccessible = 1U << 1;

// The start of QEMU's ObjectProperty.
struct ObjectProperty {
  const char* texts[3];
  void (*methods[5])();
  void* definition;
};

// `side` is "host-features" or "guest-features".
Result<bool> has_feature(qemu::Monitor& monitor, const std::string& path, const char* side) {
  const Json status = PF_TRY(monitor.execute("x-query-virtio-status", {{"path", path}}));
  return to_line(member(status, side)).contains("UNPLUGGED_INACCESSIBLE");
}

// The device's own property for the feature cannot be set once the device exists. "indirect_desc"
// is another bit of the same word, and so leads to it.
Result<> set_offered(const std::string& path, bool is_offered) {
  const qemu::Exports qemu;
  qemu::Linker link = qemu.link;
  ObjectProperty* (*find_property)(void* object, const char* name) = link("object_property_find");
  uint64_t* (*field_of)(void* object, void* definition) = link("object_field_prop_ptr");
  PF_TRY(link.check());
  const qemu::BigLock lock(qemu);
  void* device = qemu.object_resolve_path(path.c_str(), nullptr);
  const ObjectProperty* property = device ? find_property(device, "indirect_desc") : nullptr;
  if (property == nullptr) return fail("the features of {} were not found", path);
  uint64_t& features = *field_of(device, property->definition);
  features = is_offered ? features | kUnpluggedInaccessible : features & ~kUnpluggedInaccessible;
  return {};
}

}  // namespace

Result<> VirtioMemOffer::make(qemu::Monitor& monitor) {
  const Json devices = PF_TRY(monitor.execute("x-query-virtio"));
  for (const Json& device : devices) {
    if (text_in(device, "name") != "virtio-mem") continue;
    const std::string path = text_in(device, "path");
    if (PF_TRY(has_feature(monitor, path, "host-features"))) continue;
    PF_TRY(set_offered(path, true));
    paths_.push_back(path);
  }
  return {};
}

Result<> VirtioMemOffer::withdraw_unless_taken(qemu::Monitor& monitor) {
  for (const std::string& path : std::exchange(paths_, {})) {
    if (!PF_TRY(has_feature(monitor, path, "guest-features"))) PF_TRY(set_offered(path, false));
  }
  return {};
}

}  // namespace pageferry::libvirt

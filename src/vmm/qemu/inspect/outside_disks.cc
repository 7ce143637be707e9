#include "vmm/qemu/inspect/outside_disks.h"

#include <algorithm>

#include "vmm/qemu/inspect/devices.h"

namespace pageferry::qemu {
namespace {

// Any other device that a backend serves may be storage.
constexpr std::string_view kWithoutStorage[] = {"gpio", "gpu", "i2c", "input", "rng",
                                                "scmi", "snd", "vga", "vsock"};

bool is_outside_disk(std::string_view type) {
  auto is_part = [&](std::string_view word) { return type.contains(word); };
  return type.starts_with("virtio-9p") ||
         (type.starts_with("vhost-") && std::ranges::none_of(kWithoutStorage, is_part));
}

struct Objects {
  Linker link;
  Object* (*resolve)(const char* path, bool* ambiguous) = link("object_resolve_path");
  int (*for_each_child)(Object*, int (*)(Object*, void* context),
                        void* context) = link("object_child_foreach");
  const char* (*type_of)(const Object*) = link("object_get_typename");
  const char* (*name_of)(const Object*) = link("object_get_canonical_path_component");
};

}  // namespace

Result<std::vector<std::string>> outside_disks() {
  static const Objects qemu;
  PF_TRY(qemu.link.check());
  std::vector<std::string> disks;
  auto add = [](Object* device, void* found) {
    if (const char* type = qemu.type_of(device); is_outside_disk(type)) {
      static_cast<std::vector<std::string>*>(found)->push_back(
          fmt::format("{}:{}", type, qemu.name_of(device)));
    }
    return 0;
  };
  for (const char* path : {"/machine/peripheral", "/machine/peripheral-anon"}) {
    if (Object* parent = qemu.resolve(path, nullptr)) qemu.for_each_child(parent, add, &disks);
  }
  return disks;
}

}  // namespace pageferry::qemu

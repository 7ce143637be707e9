#pragma once

#include <vector>

#include "vmm/qemu/inspect/ram.h"

namespace pageferry::qemu {

// One of QEMU's objects, such as a device.
struct Object;

// What is known of how QEMU's devices write guest memory. One that writes through a pointer of its
// own has to mark the dirty log itself, and some do not. So the log is believed only in a machine
// whose devices are all on a list. Each method needs a BigLock.
class Devices {
 public:
  explicit Devices(const Ram& ram) : ram_(ram) {}

  // Fails, naming a device that is not on the list. Call it before the others.
  Result<> check_all_known() const;
  bool is_known(Object* device) const;
  // Fails for a device that QEMU's migration asks the guest to let go of, and then waits for.
  Result<> check_none_to_unplug() const;

  // The blocks that known devices may have written without a mark, in a VM that has stopped.
  std::vector<Spot> unmarked_blocks() const;

  std::vector<Object*> all() const { return find(root_(), "device"); }
  // All of that type below `parent`, at any depth.
  std::vector<Object*> find(Object* parent, const char* type) const;

 private:
  std::vector<Object*> find_outside_vcpus(const char* type) const;
  void add_blocks_at(uintptr_t pointer, std::vector<Spot>& blocks) const;

  Linker link_;
  Object* (*root_)() = link_("object_get_root");
  using Walk = int(Object*, int (*)(Object*, void* context), void* context);
  Walk* for_each_child_ = link_("object_child_foreach");
  Walk* for_each_below_ = link_("object_child_foreach_recursive");
  Object* (*cast_)(Object*, const char* type) = link_("object_dynamic_cast");
  const char* (*type_of_)(const Object*) = link_("object_get_typename");
  Object* (*resolve_)(const char* path, bool* ambiguous) = link_("object_resolve_path");
  const char* (*name_of_)(const Object*) = link_("object_get_canonical_path_component");
  char* (*text_of_)(Object*, const char* property, QemuError**) = link_("object_property_get_str");
  void (*free_)(void*) = link_("g_free");

  const Ram& ram_;
};

}  // namespace pageferry::qemu

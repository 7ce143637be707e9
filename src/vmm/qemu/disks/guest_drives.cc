#include "vmm/qemu/disks/guest_drives.h"

#include <algorithm>
#include <array>
#include <memory>

#include "vmm/qemu/disks/block_graph.h"
#include "vmm/qemu/disks/block_layer.h"
#include "vmm/qemu/hooks/monitor.h"

namespace pageferry::qemu::block_layer {
namespace {

struct BlockBackend;

// QEMU's, with room for the fields that follow.
struct BlockDriverInfo {
  std::array<int, 2> cluster_sizes;
  int64_t vm_state_offset;
  bool is_dirty;
  std::array<char, 111> rest;
};

struct Functions {
  Linker link;
  BlockBackend* (*next_backend)(BlockBackend*) = link("blk_all_next");
  const char* (*backend_name)(BlockBackend*) = link("blk_name");
  char* (*device_name)(BlockBackend*) = link("blk_get_attached_dev_id");
  BlockDriverState* (*top)(BlockBackend*) = link("blk_bs");
  BlockDriverState* (*skip_implicit)(BlockDriverState*) = link("bdrv_skip_implicit_filters");
  BdrvChild* (*child_below)(BlockDriverState*) = link("bdrv_filter_or_cow_child");
  const char* (*driver_name)(BlockDriverState*) = link("bdrv_get_format_name");
  const char* (*node_name)(BlockDriverState*) = link("bdrv_get_node_name");
  bool (*is_read_only)(BlockDriverState*) = link("bdrv_is_read_only");
  int64_t (*length)(BlockDriverState*) = link("bdrv_getlength");
  int (*driver_info)(BlockDriverState*, BlockDriverInfo*) = link("bdrv_get_info");
  void* (*format_info)(BlockDriverState*, QemuError**) = link("bdrv_get_specific_info");
  void (*free_format_info)(void* info) = link("qapi_free_ImageInfoSpecific");

  void* (*make_visitor)(void** object) = link("qobject_output_visitor_new");
  bool (*visit)(void* visitor, const char* name, void** info,
                QemuError**) = link("visit_type_ImageInfoSpecific");
  void (*complete)(void* visitor, void* object) = link("visit_complete");
  void (*free_visitor)(void* visitor) = link("visit_free");
  char** (*to_json)(void* object) = link("qobject_to_json");  // A GString begins with its text.
  char* (*free_string)(char** string, int with_text) = link("g_string_free");
  void (*free_object)(void* dictionary) = link("qdict_unref");
};

const Functions& qemu() {
  static const Functions functions;
  return functions;
}

struct Attached {
  BlockBackend* backend;
  std::string device;
  std::vector<BlockDriverState*> nodes;  // The top one first, with the filters that a user named.
};

Result<std::vector<Attached>> attached_backends(const Exports& exports) {
  PF_TRY(check_exports());
  PF_TRY(qemu().link.check());
  std::vector<Attached> found;
  for (BlockBackend* backend = nullptr; (backend = qemu().next_backend(backend)) != nullptr;) {
    const std::unique_ptr<char, decltype(exports.g_free)> device(qemu().device_name(backend),
                                                                 exports.g_free);
    if (!device || *device == '\0') continue;
    Attached& one = found.emplace_back(backend, device.get());
    BlockDriverState* node = qemu().skip_implicit(qemu().top(backend));
    while (node != nullptr && qemu().driver_name(node) != nullptr) {
      one.nodes.push_back(node);
      const BdrvChild* below = qemu().child_below(node);
      node = below != nullptr ? qemu().skip_implicit(below->node) : nullptr;
    }
  }
  return found;
}

// The layout of QEMU's description differs between versions, and its JSON does not.
Result<bool> has_lazy_refcounts(BlockDriverState* qcow2) {
  void* info = qemu().format_info(qcow2, nullptr);
  if (info == nullptr) return fail("QEMU cannot describe the disk {}", name_of(qcow2));
  void* object = nullptr;
  void* visitor = qemu().make_visitor(&object);
  qemu().visit(visitor, nullptr, &info, nullptr);
  qemu().complete(visitor, static_cast<void*>(&object));
  qemu().free_visitor(visitor);
  qemu().free_format_info(info);
  char** text = qemu().to_json(object);
  const Json described = Json::parse(*text, nullptr, false);
  qemu().free_string(text, 1);
  qemu().free_object(object);
  return described.value(Json::json_pointer("/data/lazy-refcounts"), false);
}

// QEMU "repairs" lazy refcounts that are in use, and flags each stored bitmap as being so. If they
// are lazy by an option, only the image's dirty flag shows that, from its first allocation on.
// Bitmaps come first, since QEMU reads their directory to describe the image.
Result<bool> is_written_as_it_opens(const std::vector<BlockDriverState*>& nodes) {
  if (has_persistent_bitmaps(qemu().node_name(nodes.front()))) return true;
  const auto image = std::ranges::find_if(nodes, has_tables, qemu().driver_name);
  if (image == nodes.end()) return false;
  if (BlockDriverInfo info{}; qemu().driver_info(*image, &info) == 0 && info.is_dirty) return true;
  if (std::string_view(qemu().driver_name(*image)) != "qcow2") return false;
  return has_lazy_refcounts(*image);
}

}  // namespace

Result<std::vector<GuestDrive>> guest_drives(const Exports& exports) {
  std::vector<GuestDrive> drives;
  for (const auto& [backend, device, nodes] : PF_TRY(attached_backends(exports))) {
    GuestDrive& drive = drives.emplace_back(qemu().backend_name(backend), device);
    for (BlockDriverState* node : nodes) {
      // JSON holds only UTF-8.
      const std::string text =
          Json(name_of(node)).dump(-1, ' ', false, Json::error_handler_t::replace);
      drive.images.push_back(Json::parse(text));
    }
    if (!nodes.empty()) drive.bytes = std::max<int64_t>(qemu().length(nodes.front()), 0);
  }
  return drives;
}

// Each host has its own copy of a firmware's variables.
Result<bool> has_fragile_image(const Exports& exports) {
  for (const auto& [_, device, nodes] : PF_TRY(attached_backends(exports))) {
    if (nodes.empty() || device.starts_with("/machine/system.flash") ||
        qemu().is_read_only(nodes.front()))
      continue;
    if (PF_TRY(is_written_as_it_opens(nodes))) return true;
  }
  return false;
}

}  // namespace pageferry::qemu::block_layer

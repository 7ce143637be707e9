#include "vmm/qemu/disks/block_layer.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <functional>
#include <memory>
#include <system_error>

#include "base/units.h"
#include "os/poll_until.h"
#include "os/side_by_side.h"
#include "os/wait.h"
#include "vmm/qemu/disks/mirrors.h"
#include "vmm/qemu/disks/qcow2_revival.h"

namespace pageferry::qemu::block_layer {
namespace {

// QEMU's types, or as much of their starts as we read.
struct BlockBackend;
struct BdrvDirtyBitmap;

struct BlockDeviceInfo {
  const char* file;
};

// Flags of a node.
constexpr int kWritable = 0x2;
constexpr int kNoFlush = 0x200;
constexpr int kInactive = 0x800;

constexpr uint64_t kPermissionToWrite = 0x2;
constexpr uint32_t kBitmapIsBusy = 0x1;

constexpr std::string_view kFiltersOfJobs[] = {"commit_top", "copy-before-write", "copy-on-read",
                                               "mirror_top"};

// A client learns of a reset connection by a request that fails, and only then connects again.
constexpr Duration kPatienceForStorage = 250ms;
constexpr Duration kBetweenReads = 2ms;

struct Functions {
  Linker link;
  BlockDriverState* (*next_node)(BlockDriverState*) = link("bdrv_next_all_states");
  const char* (*driver_name)(BlockDriverState*) = link("bdrv_get_format_name");
  const char* (*node_name)(BlockDriverState*) = link("bdrv_get_node_name");
  BlockDriverState* (*find_node)(const char* name) = link("bdrv_find_node");
  int (*flags)(BlockDriverState*) = link("bdrv_get_flags");
  void* (*find_driver)(const char* name) = link("bdrv_find_format");
  BdrvChild* (*primary_child)(BlockDriverState*) = link("bdrv_primary_child");
  BdrvChild* (*filtered_child)(BlockDriverState*) = link("bdrv_filter_child");
  BdrvChild* (*backing_child)(BlockDriverState*) = link("bdrv_cow_child");
  bool (*is_scsi_generic)(BlockDriverState*) = link("bdrv_is_sg");
  BlockDeviceInfo* (*info)(BlockBackend*, BlockDriverState*, bool flat,
                           QemuError**) = link("bdrv_block_device_info");
  void (*refresh_name)(BlockDriverState*) = link("bdrv_refresh_filename");
  void (*free_info)(BlockDeviceInfo*) = link("qapi_free_BlockDeviceInfo");
  void* (*context)(BlockDriverState*) = link("bdrv_get_aio_context");
  void* (*main_context)() = link("qemu_get_aio_context");
  int (*read)(BdrvChild*, int64_t offset, int64_t bytes, void* into,
              int flags) = link("bdrv_pread");
  int64_t (*length)(BlockDriverState*) = link("bdrv_getlength");
  void (*backing_name)(BlockDriverState*, char* into, int size) = link("bdrv_get_backing_filename");
  void (*drain_all)() = link("bdrv_drain_all");
  void (*activate_all)(QemuError**) = link("bdrv_activate_all");

  BlockBackend* (*next_backend)(BlockBackend*) = link("blk_all_next");
  int (*activate)(BlockDriverState*, QemuError**) = link("bdrv_activate");
  BdrvChild* (*root)(BlockBackend*) = link("blk_root");
  void* (*device)(BlockBackend*) = link("blk_get_attached_dev");
  char* (*device_name)(BlockBackend*) = link("blk_get_attached_dev_id");
  const char* (*backend_name)(BlockBackend*) = link("blk_name");
  int (*set_context)(BlockBackend*, void* context, QemuError**) = link("blk_set_aio_context");
  void (*permissions)(BlockBackend*, uint64_t* own, uint64_t* shared) = link("blk_get_perm");

  bool (*has_tray)(BlockBackend*) = link("blk_dev_has_tray");
  bool (*is_tray_open)(BlockBackend*) = link("blk_dev_is_tray_open");
  void (*change_medium)(BlockBackend*, bool load, QemuError**) = link("blk_dev_change_media_cb");

  BdrvDirtyBitmap* (*first_bitmap)(BlockDriverState*) = link("bdrv_dirty_bitmap_first");
  BdrvDirtyBitmap* (*next_bitmap)(BdrvDirtyBitmap*) = link("bdrv_dirty_bitmap_next");
  const char* (*bitmap_name)(BdrvDirtyBitmap*) = link("bdrv_dirty_bitmap_name");
  bool (*is_persistent)(BdrvDirtyBitmap*) = link("bdrv_dirty_bitmap_get_persistence");
  int (*check_bitmap)(BdrvDirtyBitmap*, uint32_t refused,
                      QemuError**) = link("bdrv_dirty_bitmap_check");
  bool (*has_stored_bitmaps)(BlockDriverState*) = link("bdrv_has_readonly_bitmaps");
  int (*store_bitmaps)(BlockDriverState*, QemuError**) = link("qcow2_reopen_bitmaps_ro");
  int (*use_bitmaps)(BlockDriverState*, QemuError**) = link("qcow2_reopen_bitmaps_rw");
  bool (*migrates_bitmaps)() = link("migrate_dirty_bitmaps");

  bool (*has_big_lock)() = link("bql_locked", "qemu_mutex_iothread_locked");
  const void* run_states = link("RunState_lookup");
  int (*number_of)(const void* names, const char* name, int otherwise,
                   QemuError**) = link("qapi_enum_parse");
  bool (*is_in_state)(int state) = link("runstate_check");

  const char* (*error_text)(const QemuError*) = link("error_get_pretty");
  void (*free_error)(QemuError*) = link("error_free");

  // These went with QEMU 9.0.
  void (*acquire)(void* context) = exported<void(void*)>("aio_context_acquire");
  void (*release)(void* context) = exported<void(void*)>("aio_context_release");
  // This came with 7.1, before which `read` took other arguments.
  bool can_read = exported("bdrv_co_pwrite_sync") != nullptr;
};

const Functions& qemu() {
  static const Functions functions;
  return functions;
}

template <typename T>
std::vector<T*> all(T* (*next)(T*)) {
  std::vector<T*> found;
  for (T* one = next(nullptr); one != nullptr; one = next(one)) found.push_back(one);
  return found;
}

std::string_view driver_of(BlockDriverState* node) {
  const char* name = qemu().driver_name(node);
  return name != nullptr ? name : "";
}

bool is_inactive(BlockDriverState* node) { return (qemu().flags(node) & kInactive) != 0; }

// The node that has this one's bytes, such as a file or a connection.
BlockDriverState* storage_of(BlockDriverState* node) {
  while (BdrvChild* child = qemu().primary_child(node)) node = child->node;
  return node;
}

// A drive's images, the top one first, without the filters between them.
std::vector<BdrvChild*> chain_of(BlockBackend* backend) {
  std::vector<BdrvChild*> images;
  for (BdrvChild* at = qemu().root(backend); at != nullptr; at = qemu().backing_child(at->node)) {
    while (BdrvChild* filtered = qemu().filtered_child(at->node)) at = filtered;
    images.push_back(at);
  }
  return images;
}

std::string file_of(BlockDriverState* node) {
  node = storage_of(node);
  // With nothing below it, QEMU would crash as it looks for the name.
  if (std::ranges::count(kFiltersOfJobs, driver_of(node)) != 0) return qemu().node_name(node);
  return name_of(node);
}

// -1 if it is neither a file nor a device. No function tells this, but the driver's state starts
// with it.
int descriptor_of(BlockDriverState* node) {
  node = storage_of(node);
  if (driver_of(node) != "file" && driver_of(node) != "host_device") return -1;
  Driver* driver = find_driver_in(node, qemu().find_driver(qemu().driver_name(node)));
  return driver != nullptr ? *static_cast<int*>(driver->state) : -1;
}

// Makes a call that does I/O on the node. Returns 0 or an errno.
int in_context_of(BlockDriverState* node, auto call) {
  void* context = qemu().context(node);
  if (qemu().acquire != nullptr) qemu().acquire(context);
  int status = call();
  if (qemu().release != nullptr) qemu().release(context);
  return std::max(-status, 0);
}

// The host's cache would answer for storage that has gone.
// It drops only whole folios, which may be as large as this.
void uncache_around(int fd, uint64_t offset) {
  constexpr uint64_t kFolioBytes = 2 * kMiB;
  ::posix_fadvise(fd, static_cast<off_t>(offset - offset % kFolioBytes), kFolioBytes,
                  POSIX_FADV_DONTNEED);
}

// `into` must not reach across a boundary of 4 KiB.
bool read_uncached(int fd, uint64_t offset, std::span<unsigned char> into) {
  uncache_around(fd, offset);
  alignas(4 * kKiB) std::array<char, 4 * kKiB> block;  // As O_DIRECT needs it on any device.
  const uint64_t skipped = offset % block.size();
  const ssize_t count =
      ::pread(fd, block.data(), block.size(), static_cast<off_t>(offset - skipped));
  if (std::cmp_less(count, skipped + into.size())) return false;
  std::ranges::copy(std::span(block).subspan(skipped, into.size()), into.begin());
  return true;
}

bool can_read_start(int fd) {
  std::array<unsigned char, 1> byte{};
  return read_uncached(fd, 0, byte);
}

int read_start(BdrvChild* storage) {
  if (int fd = descriptor_of(storage->node); fd >= 0) uncache_around(fd, 0);
  std::array<char, 512> sector;
  return in_context_of(storage->node,
                       [&] { return qemu().read(storage, 0, sector.size(), sector.data(), 0); });
}

// It reads below the format, whose tables are out of date while it is inactive.
Result<> check_storage(BdrvChild* child, std::initializer_list<int> harmless = {}) {
  if (child == nullptr || !qemu().can_read) return {};
  while (BdrvChild* lower = qemu().primary_child(child->node)) child = lower;
  int error = 0;
  auto can_read = [&] {
    error = read_start(child);
    return error == 0 || std::ranges::count(harmless, error) != 0;
  };
  if (poll_until(now() + kPatienceForStorage, kBetweenReads, can_read)) return {};
  return fail("QEMU cannot read the disk {}: {}. Mend this host's way to its storage",
              file_of(child->node), std::generic_category().message(error));
}

// Makes the same reads past QEMU, side by side, and returns the children for which that has not
// worked. QEMU's own read decides on those.
std::vector<BdrvChild*> without_readable(std::vector<BdrvChild*> children,
                                         CanRead can_read_rbd = nullptr) {
  std::erase(children, nullptr);
  std::vector<std::pair<int, std::string>> ways;
  for (BdrvChild* child : children) {
    const bool is_rbd = can_read_rbd != nullptr && driver_of(storage_of(child->node)) == "rbd";
    ways.emplace_back(descriptor_of(child->node), is_rbd ? file_of(child->node) : "");
  }
  run_side_by_side(children.size(), [&](size_t index) {
    const auto& [fd, rbd_name] = ways[index];
    if (fd >= 0 ? can_read_start(fd) : !rbd_name.empty() && can_read_rbd(rbd_name))
      children[index] = nullptr;
  });
  std::erase(children, nullptr);
  return children;
}

// Those that have a name. The others are QEMU's own.
std::vector<BdrvDirtyBitmap*> bitmaps_of(BlockDriverState* node, bool persistent) {
  std::vector<BdrvDirtyBitmap*> found;
  for (auto* one = qemu().first_bitmap(node); one != nullptr; one = qemu().next_bitmap(one)) {
    if (qemu().bitmap_name(one) != nullptr && qemu().is_persistent(one) == persistent)
      found.push_back(one);
  }
  return found;
}

// Such as an export. QEMU takes the permission away only from a device or a drive with a name.
bool has_another_writer(BlockDriverState* node) {
  return std::ranges::any_of(all(qemu().next_backend), [&](BlockBackend* backend) {
    uint64_t own = 0, shared = 0;
    qemu().permissions(backend, &own, &shared);
    BdrvChild* root = qemu().root(backend);
    return root != nullptr && root->node == node && (own & kPermissionToWrite) != 0 &&
           qemu().device(backend) == nullptr && *qemu().backend_name(backend) == '\0';
  });
}

bool lets_others_write(BlockBackend* backend) {
  uint64_t own = 0, shared = 0;
  qemu().permissions(backend, &own, &shared);
  return (shared & kPermissionToWrite) != 0;
}

// Null if no mirror copies that drive.
BlockDriverState* mirrored_node(BlockBackend* backend) {
  for (BdrvChild* at = qemu().root(backend); at != nullptr; at = qemu().filtered_child(at->node)) {
    BdrvChild* below = qemu().filtered_child(at->node);
    if (below != nullptr && driver_of(at->node) == "mirror_top") return below->node;
  }
  return nullptr;
}

// No header of these has the disk's size.
bool is_as_large_as_its_storage(BlockDriverState* node) {
  return driver_of(node) == "raw" || driver_of(node) == "luks" || storage_of(node) == node;
}

std::string take_text(const Exports& exports, char* text) {
  std::unique_ptr<char, decltype(exports.g_free)> owner(text, exports.g_free);
  return text != nullptr ? text : "";
}

bool is_flash(const Exports& exports, BlockBackend* backend) {
  return take_text(exports, qemu().device_name(backend)).starts_with("/machine/system.flash");
}

// A job's filter is writable or not by the job's needs.
bool is_writable(BlockBackend* backend) {
  BlockDriverState* node = qemu().root(backend)->node;
  while (std::ranges::count(kFiltersOfJobs, driver_of(node)) != 0 && qemu().filtered_child(node))
    node = qemu().filtered_child(node)->node;
  return (qemu().flags(node) & kWritable) != 0;
}

// On its bus, or else its name. `top` is the file of its top image.
std::string address_of(const Exports& exports, BlockBackend* backend, const std::string& top) {
  std::string address = take_text(exports, exports.qdev_get_dev_path(qemu().device(backend)));
  if (address.empty()) address = qemu().backend_name(backend);
  if (address.empty()) address = take_text(exports, qemu().device_name(backend));
  // QEMU numbers devices without an id by their places in its command line.
  return address.starts_with("/machine/peripheral-anon/") ? top : address;
}

Result<Image> image_of(BlockDriverState* node, Files files) {
  std::array<char, PATH_MAX> backing_name{};
  qemu().backing_name(node, backing_name.data(), backing_name.size());
  Image image{.traits = {.name = file_of(node),
                         .backing_name = backing_name.data(),
                         .is_writable = (qemu().flags(node) & kWritable) != 0},
              .kind = {.is_qcow2 = driver_of(node) == "qcow2",
                       .has_base = qemu().backing_child(node) != nullptr}};
  if (int fd = files == Files::kCopied ? descriptor_of(node) : -1; fd >= 0) {
    image.file = Fd(::fcntl(fd, F_DUPFD_CLOEXEC, 0));
    if (!image.file) return fail_errno("copying QEMU's descriptor of {}", image.traits.name);
  }
  return image;
}

std::vector<BdrvChild*> parts_of(BdrvChild* image) {
  return parts_beside(qemu().primary_child(image->node));
}

Result<> add_parts(const Drive& whole, const std::vector<BdrvChild*>& chain, Files files,
                   std::vector<Drive>& drives) {
  for (size_t level = 0; level < chain.size(); ++level) {
    for (BdrvChild* child : parts_of(chain[level])) {
      Drive& part = drives.emplace_back();
      part.address = fmt::format("{} {} {}", whole.address, level, child->name);
      part.is_flash = whole.is_flash;
      part.traits.is_copied = whole.traits.is_copied;
      part.traits.keeps_bases = whole.traits.keeps_bases;
      if (level > 0) part.images.push_back({.traits = {.name = whole.images[0].traits.name}});
      part.images.push_back(PF_TRY(image_of(child->node, files)));
      if (level == 0) part.top = child;
      part.images.back().traits.is_writable = whole.images[level].traits.is_writable;
      part.images.back().traits.is_shared = whole.images[level].traits.is_shared;
    }
  }
  return {};
}

bool is_taken_with_bitmaps(BlockDriverState* node) {
  return driver_of(node) == "qcow2" &&
         (qemu().flags(node) & (kWritable | kInactive)) == kWritable &&
         !bitmaps_of(node, /*persistent=*/true).empty();
}

// As it takes an image, QEMU marks the bitmaps there as in use. If it cannot have all the disks it
// may be ended, and the QEMU that keeps the VM would take those bitmaps for spoilt.
void store_bitmaps(BlockDriverState* node) {
  if (is_taken_with_bitmaps(node))
    in_context_of(node, [&] { return qemu().store_bitmaps(node, nullptr); });
}

// Undoes that. Until then QEMU lets nobody write the image.
Result<> use_bitmaps(BlockDriverState* node) {
  if (!is_taken_with_bitmaps(node) || !qemu().has_stored_bitmaps(node)) return {};
  int error = in_context_of(node, [&] { return qemu().use_bitmaps(node, nullptr); });
  if (error == 0) return {};
  return fail("QEMU could not take the dirty bitmaps of the disk {}: {}", file_of(node),
              std::generic_category().message(error));
}

// QEMU 7.2 opens an image on the calling thread, and aborts if the storage is an I/O thread's.
Result<> in_main_context(BlockDriverState* node, auto call) {
  void *own = qemu().context(node), *main = qemu().main_context();
  if (own == main) return call();
  std::vector<BlockBackend*> users = all(qemu().next_backend);
  std::erase_if(users, [&](BlockBackend* backend) {
    return std::ranges::count(chain_of(backend), node, &BdrvChild::node) == 0;
  });
  auto move_to = [&](void* context) {
    for (BlockBackend* user : users)
      in_context_of(node, [&] { return qemu().set_context(user, context, nullptr); });
  };
  move_to(main);
  Result<> result = qemu().context(node) == main ? call() : fail("its I/O thread does not let go");
  move_to(own);
  return result;
}

// QEMU gives up an inactive node only as it activates a qcow2, and an active one if it is corrupt.
Result<> revive(BlockDriverState* node) {
  BdrvChild* file = qemu().primary_child(node);
  Result<> revived = fail("it cannot open it again. End this QEMU, and boot the VM");
  if (is_inactive(node) && file != nullptr && !driver_of(file->node).empty()) {
    PF_TRY(check_storage(file));
    revived = in_main_context(node, [&] { return revive_qcow2(node, file); });
  }
  if (revived) return {};
  return fail("QEMU has given up the disk {} after an error, and {}", file_of(node),
              revived.error().message);
}

}  // namespace

Result<> check_exports() { return qemu().link.check(); }

std::string name_of(BlockDriverState* node) {
  qemu().refresh_name(node);
  // To describe an RBD node QEMU reads the image, and would keep the big lock while Ceph hangs.
  if (const char* options = driver_of(node) == "rbd" ? find_options_in(node) : nullptr)
    return options;
  // A description asks the storage for much else. So the first one shows where nodes keep a name.
  static std::optional<size_t> name_offset;
  if (name_offset) return reinterpret_cast<const char*>(node) + *name_offset;
  std::unique_ptr<BlockDeviceInfo, decltype(Functions::free_info)> info(
      qemu().info(nullptr, node, /*flat=*/true, nullptr), qemu().free_info);
  if (info) name_offset = find_name_in(node, info->file);
  return info ? info->file : qemu().node_name(node);
}

std::vector<Node> nodes() {
  std::vector<Node> found;
  for (BlockDriverState* node : all(qemu().next_node)) {
    found.push_back({.driver = std::string(driver_of(node)),
                     .file = file_of(node),
                     .skips_flushes = (~qemu().flags(node) & (kWritable | kNoFlush)) == 0});
  }
  return found;
}

Result<std::vector<Drive>> drives(const Exports& exports, Files files) {
  std::vector<Drive> found;
  for (BlockBackend* backend : all(qemu().next_backend)) {
    if (qemu().device(backend) == nullptr || qemu().root(backend) == nullptr) continue;
    Drive drive;
    drive.is_flash = is_flash(exports, backend);
    drive.is_cd = qemu().has_tray(backend);
    std::vector<BdrvChild*> chain = chain_of(backend);
    for (BdrvChild* image : chain) drive.images.push_back(PF_TRY(image_of(image->node, files)));
    drive.top = chain[0];
    drive.images[0].traits.is_shared = lets_others_write(backend);
    drive.address = address_of(exports, backend, drive.images[0].traits.name);
    drive.traits.is_raw = is_as_large_as_its_storage(chain[0]->node);
    const BlockDriverState* mirrored = mirrored_node(backend);
    drive.traits.is_copied = awaits_vm() ? has_another_writer(chain[0]->node) : mirrored != nullptr;
    drive.traits.keeps_bases = drive.traits.is_copied && !mirrors_whole_chain(mirrored);
    drive.traits.bytes = std::max<int64_t>(qemu().length(chain[0]->node), 0);
    PF_TRY(add_parts(drive, chain, files, found));
    found.push_back(std::move(drive));
  }
  return found;
}

std::string format_of(const Drive& drive) {
  BlockDriverState* node = drive.top->node;
  return std::string(storage_of(node) == node ? "raw" : driver_of(node));
}

// QEMU takes a file for as long as it was when it was opened, and would give zeros beyond that.
bool read_sector(const Drive& drive, View view, uint64_t offset,
                 std::span<unsigned char, kSectorBytes> into) {
  BdrvChild* child = drive.top;
  if (view == View::kStorages) {
    if (int fd = descriptor_of(child->node); fd >= 0) return read_uncached(fd, offset, into);
    while (BdrvChild* lower = qemu().primary_child(child->node)) child = lower;
  }
  const auto start = static_cast<int64_t>(offset);
  if (!qemu().can_read || qemu().length(child->node) - std::ssize(into) < start) return false;
  return in_context_of(child->node, [&] {
           return qemu().read(child, start, std::ssize(into), into.data(), 0);
         }) == 0;
}

Result<std::vector<WritableDisk>> writable_disks(const Exports& exports) {
  PF_TRY(check_exports());
  std::vector<WritableDisk> found;
  for (BlockBackend* backend : all(qemu().next_backend)) {
    if (qemu().device(backend) == nullptr || qemu().root(backend) == nullptr) continue;
    if (is_flash(exports, backend) || !is_writable(backend)) continue;
    WritableDisk& disk = found.emplace_back();
    disk.is_shared = lets_others_write(backend);
    for (BdrvChild* image : chain_of(backend)) {
      if (driver_of(image->node).empty())
        return fail("QEMU has given up the disk {} after an error", file_of(image->node));
      disk.files.push_back(file_of(image->node));
      disk.has_tables |= has_tables(driver_of(image->node));
    }
  }
  return found;
}

bool has_tables(std::string_view format) {
  constexpr std::string_view kFormats[] = {"qcow2", "qcow", "qed", "vmdk",
                                           "vdi",   "vhdx", "vpc", "parallels"};
  return std::ranges::count(kFormats, format) > 0;
}

bool has_persistent_bitmaps(const std::string& node_name) {
  BlockDriverState* node = qemu().find_node(node_name.c_str());
  if (node == nullptr) return false;
  while (BdrvChild* filtered = qemu().filtered_child(node)) node = filtered->node;
  return !bitmaps_of(node, /*persistent=*/true).empty();
}

void drain() { qemu().drain_all(); }

// QEMU passes the very name that the node holds, which follows closely on the node's driver.
int descriptor_being_reopened(const char* path) {
  constexpr uintptr_t kMostBytesBeforeName = 128;
  static const bool has_exports = check_exports().has_value();
  if (!has_exports || !qemu().has_big_lock()) return -1;
  for (auto* node = qemu().next_node(nullptr); node != nullptr; node = qemu().next_node(node)) {
    const auto offset = reinterpret_cast<uintptr_t>(path) - reinterpret_cast<uintptr_t>(node);
    if (offset < kMostBytesBeforeName) return storage_of(node) == node ? descriptor_of(node) : -1;
  }
  return -1;
}

// A guest whose tray is open hears of a change as it closes that.
void signal_change_of_cd(const Exports& exports, const std::string& address) {
  for (BlockBackend* backend : all(qemu().next_backend)) {
    BdrvChild* root = qemu().root(backend);
    if (root == nullptr || !qemu().has_tray(backend) || qemu().is_tray_open(backend)) continue;
    if (address_of(exports, backend, file_of(root->node)) == address)
      qemu().change_medium(backend, /*load=*/true, nullptr);
  }
}

bool awaits_vm() {
  return qemu().is_in_state(qemu().number_of(qemu().run_states, "inmigrate", -1, nullptr));
}

bool has_inactive() { return std::ranges::any_of(all(qemu().next_node), is_inactive); }

std::vector<std::string> transient_bitmaps() {
  std::vector<std::string> names;
  for (BlockDriverState* node : all(qemu().next_node)) {
    for (BdrvDirtyBitmap* bitmap : bitmaps_of(node, /*persistent=*/false))
      names.emplace_back(qemu().bitmap_name(bitmap));
  }
  return names;
}

// QEMU stores and frees an image's persistent bitmaps first. It aborts if one is in use, and does
// not load them again if it then finds that it cannot let go of the image.
Result<> check_can_let_go() {
  using Error::Kind::kRefused;
  for (BlockDriverState* node : all(qemu().next_node)) {
    if (driver_of(node).empty())
      return fail(kRefused, "QEMU has given up the disk {} after an error", file_of(node));
    for (BdrvDirtyBitmap* bitmap : bitmaps_of(node, /*persistent=*/true)) {
      if (qemu().check_bitmap(bitmap, kBitmapIsBusy, nullptr) == 0 && !has_another_writer(node))
        continue;
      return fail(kRefused,
                  "an export or a job uses the dirty bitmap {} or writes its disk, so QEMU cannot "
                  "let go of it. Let the backup end, or remove the export",
                  qemu().bitmap_name(bitmap));
    }
  }
  if (std::vector names = transient_bitmaps(); qemu().migrates_bitmaps() && !names.empty()) {
    return fail(kRefused,
                "QEMU was told to migrate the dirty bitmap {}, and only a persistent one moves. "
                "Remove it, or turn the capability dirty-bitmaps off",
                names.front());
  }
  return {};
}

Result<> check_readable(CanRead can_read_rbd) {
  std::vector<BdrvChild*> images, parts;
  for (BlockBackend* backend : all(qemu().next_backend)) {
    if (qemu().device(backend) == nullptr) continue;
    for (BdrvChild* image : chain_of(backend)) {
      if (qemu().is_scsi_generic(storage_of(image->node))) continue;
      images.push_back(image);
      std::ranges::copy(parts_of(image), std::back_inserter(parts));
    }
  }
  // A host's drive may be empty, and another node of the guest's cluster may reserve a disk.
  for (BdrvChild* image : without_readable(images, can_read_rbd))
    PF_TRY(check_storage(image, {ENOMEDIUM, EBADE}));
  for (BdrvChild* part : without_readable(parts)) PF_TRY(check_storage(part));
  return {};
}

Result<> check_can_activate() {
  if (!check_exports()) return {};  // Then no move has let go of the disks.
  if (!has_inactive()) return {};
  std::vector<BlockDriverState*> nodes = all(qemu().next_node);
  for (BlockDriverState* node : nodes) {
    if (driver_of(node).empty()) PF_TRY(revive(node));
  }
  std::vector<BdrvChild*> files;
  for (BlockDriverState* node : nodes) {
    bool is_read_anew = driver_of(node) == "qcow2" || driver_of(node) == "qed";
    if (is_read_anew && is_inactive(node)) files.push_back(qemu().primary_child(node));
  }
  for (BdrvChild* file : without_readable(files)) PF_TRY(check_storage(file));
  return {};
}

Result<> activate() {
  PF_TRY(check_exports());
  PF_TRY(check_can_activate());
  std::vector<BlockDriverState*> inactive = all(qemu().next_node);
  std::erase_if(inactive, std::not_fn(is_inactive));
  QemuError* error = nullptr;
  qemu().activate_all(&error);
  if (error != nullptr) {
    std::ranges::for_each(inactive, store_bitmaps);
    std::unique_ptr<QemuError, decltype(Functions::free_error)> owner(error, qemu().free_error);
    return fail("QEMU could not take the VM's disks: {}", qemu().error_text(error));
  }
  for (BlockBackend* backend : all(qemu().next_backend)) {
    BdrvChild* root = qemu().root(backend);
    if (root != nullptr && is_inactive(root->node))
      return fail("QEMU has not taken the disk {}, and gives no reason", file_of(root->node));
  }
  for (BlockDriverState* node : all(qemu().next_node)) PF_TRY(use_bitmaps(node));
  return {};
}

void put_bitmaps_back() { std::ranges::for_each(all(qemu().next_node), store_bitmaps); }

bool activate_one(void* backend) {
  BdrvChild* root = qemu().root(static_cast<BlockBackend*>(backend));
  if (root == nullptr) return false;
  if (is_inactive(root->node)) qemu().activate(root->node, nullptr);
  return !is_inactive(root->node);
}

}  // namespace pageferry::qemu::block_layer

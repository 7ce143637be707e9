#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/disk_traits.h"
#include "os/fd.h"
#include "vmm/qemu/disks/image_digest.h"
#include "vmm/qemu/hooks/exports.h"

// QEMU's disks, reached by its own functions. Its monitor cannot read a disk or tell which file is
// open, and `query-named-block-nodes` crashes at the filter of a job that has yet to be dismissed.
// All but check_exports() need the big lock.
namespace pageferry::qemu::block_layer {

Result<> check_exports();

struct BdrvChild;
struct BlockDriverState;

// QEMU's "filename" of that very node, which must not be a job's filter with nothing below it.
std::string name_of(BlockDriverState* node);

struct Node {
  std::string driver;  // Empty once QEMU has given the image up.
  std::string file;
  bool skips_flushes = false;  // Although it may be written.
};

std::vector<Node> nodes();

struct Image {
  ImageTraits traits;  // As far as QEMU knows them.
  Fd file;             // A copy of QEMU's descriptor, if it is a file or a device.
  ImageKind kind;
};

// One of the guest's, with a medium. Each further file of an image, such as a qcow2's data file,
// counts as a drive of its own, below the top image unless it is part of that.
struct Drive {
  std::string address;  // On its bus, or else its name.
  bool is_flash = false;
  bool is_cd = false;
  DiskTraits traits;  // Without the images.
  std::vector<Image> images;
  BdrvChild* top = nullptr;  // It lasts while the big lock is held. A base's file has none.
};

// Closing a copy of a descriptor can take a round trip to the storage.
enum class Files { kCopied, kLeftOut };
Result<std::vector<Drive>> drives(const Exports& exports, Files files = Files::kCopied);

// The driver of the drive's top image, or "raw" if there is none above the storage.
std::string format_of(const Drive& drive);

// The guest's view is right only if no other QEMU has written the image since this one opened it.
enum class View { kGuests, kStorages };
// Returns whether it could read that sector of the top image. This cannot be given up.
bool read_sector(const Drive& drive, View view, uint64_t offset,
                 std::span<unsigned char, kSectorBytes> into);

struct WritableDisk {
  // Of each image, the top one first. The name that `query-block` gives an image may be the options
  // of its whole chain, which QEMU cuts off at 4,095 bytes.
  std::vector<std::string> files;
  bool has_tables = false;  // Any of those.
  bool is_shared = false;   // Its device has `share-rw`.
};

// The guest's, without a firmware's variables, of which each host has its own copy. It asks nothing
// of the storage.
Result<std::vector<WritableDisk>> writable_disks(const Exports& exports);

// Whether QEMU keeps tables of an image of that format in memory.
bool has_tables(std::string_view format);

// Whether the top image below that node has a dirty bitmap that it stores.
bool has_persistent_bitmaps(const std::string& node_name);

// Waits for all requests that are under way.
void drain();

// For the argument of a call of open(). If QEMU is opening a node's file again by its name, this is
// the descriptor that the node has now, and otherwise -1. Any thread may call it.
int descriptor_being_reopened(const char* path);

// Has that drive report a new medium to the guest, which then drops what it has cached of the old.
void signal_change_of_cd(const Exports& exports, const std::string& address);

// Whether QEMU has opened the disks for a VM that has yet to come.
bool awaits_vm();
// Whether it has let go of any, or has yet to take one.
bool has_inactive();

// The names of the dirty bitmaps that no image stores.
std::vector<std::string> transient_bitmaps();

// Refuses disks at whose inactivation QEMU would abort or fail, or lose a bitmap that is wanted.
Result<> check_can_let_go();

// Reads from the storage of each image. It takes no lock on them, and writes nothing. Other threads
// call `can_read_rbd` with QEMU's name of an RBD image, which QEMU reads itself if that says no.
using CanRead = bool (*)(const std::string& name);
Result<> check_readable(CanRead can_read_rbd);

// QEMU reads a qcow2 anew as it activates it, and gives it up if that fails. From then on `cont`
// succeeds without having activated the disks. So this, which revives such an image, has to pass
// before each activation. It may be repeated.
Result<> check_can_activate();

// Takes the disks for writing. It may be repeated, also after a failure.
Result<> activate();
// Until the next activate(), the images' bitmaps are not marked as in use, and nobody can write an
// image that has one. So they stay sound if this QEMU is killed.
void put_bitmaps_back();
// Takes the image of one BlockBackend, if that has not. Returns whether it has been taken.
bool activate_one(void* backend);

}  // namespace pageferry::qemu::block_layer

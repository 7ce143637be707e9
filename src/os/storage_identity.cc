#include "os/storage_identity.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include <algorithm>
#include <fstream>

namespace pageferry {
namespace {

namespace fs = std::filesystem;

std::string first_line_of(const fs::path& file) {
  std::string line;
  std::getline(std::ifstream(file), line);
  return line;
}

bool is_on_a_local_file_system(const Fd& file) {
  constexpr uint32_t kZfs = 0x2FC12FC1;
  constexpr uint32_t kTypes[] = {BTRFS_SUPER_MAGIC, EXT4_SUPER_MAGIC, F2FS_SUPER_MAGIC,
                                 TMPFS_MAGIC,       XFS_SUPER_MAGIC,  kZfs};
  struct statfs about{};
  return ::fstatfs(file.get(), &about) == 0 && std::ranges::count(kTypes, about.f_type) > 0;
}

// Other ids are made of a vendor's or a target's own names, which may differ from host to host. So
// is the one that tgt makes up from the numbers of the target and the LUN.
bool is_unique(std::string_view wwid) {
  return (wwid.starts_with("naa.") && !wwid.starts_with("naa.60000000000000000e")) ||
         wwid.starts_with("eui.") || wwid.starts_with("uuid.");
}

std::string identify_any_below(const fs::path& device) {
  std::error_code error;
  for (fs::directory_iterator at(device / "slaves", error), end; at != end; at.increment(error)) {
    if (std::string identity = identify_volume(at->path()); !identity.empty()) return identity;
  }
  return {};
}

}  // namespace

std::string identify_storage(const Fd& file) {
  struct statx about{};
  if (::statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, &about) != 0)
    return {};
  if (S_ISBLK(about.stx_mode)) {
    return identify_volume(
        fmt::format("/sys/dev/block/{}:{}", about.stx_rdev_major, about.stx_rdev_minor));
  }
  if (!S_ISREG(about.stx_mode) || !is_on_a_local_file_system(file)) return {};
  // Hosts that were cloned from one disk have the same UUIDs, inodes and times of birth.
  const std::string boot = first_line_of("/proc/sys/kernel/random/boot_id");
  if (boot.empty()) return {};
  return fmt::format("local:{:.13}-{}-{}", boot, about.stx_dev_major, about.stx_dev_minor);
}

std::string identify_volume(const fs::path& device) {
  if (const std::string number = first_line_of(device / "partition"); !number.empty()) {
    const std::string whole = identify_volume(device / "..");
    return whole.empty() ? whole : fmt::format("{} partition {}", whole, number);
  }
  const std::string mapping = first_line_of(device / "dm/uuid");
  if (mapping.starts_with("LVM-")) return "lvm:" + mapping;
  // One host may reach a volume by a single path, and each names its decrypted device itself.
  if (mapping.starts_with("mpath-") || mapping.starts_with("CRYPT-"))
    return identify_any_below(device);
  if (const std::string wwid = first_line_of(device / "wwid"); is_unique(wwid))
    return "nvme:" + wwid;
  if (const std::string wwid = first_line_of(device / "device/wwid"); is_unique(wwid))
    return "scsi:" + wwid;
  if (const std::string image = first_line_of(device / "device/image_id"); !image.empty())
    return "krbd:" + image;
  return {};
}

}  // namespace pageferry

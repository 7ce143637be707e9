#include "vmm/qemu/disks/late_samples.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>

#include <future>
#include <map>

#include "os/wait.h"
#include "vmm/qemu/disks/block_layer.h"
#include "vmm/qemu/hooks/safety.h"

namespace pageferry::qemu {
namespace {

// Enough for a disk that has to seek for each sample. A VM can leave a host whose storage hangs.
constexpr Duration kPatience = 500ms;

struct Order {
  ImageTraits* traits;
  uint64_t bytes = 0;        // Over which the samples are spread, or 0 for all of a device.
  bool drops_cache = false;  // This host's may be from before the other's last writes.
  std::future<uint64_t> digest;
};

// By a drive's address and an image's level.
using Orders = std::map<std::pair<std::string, size_t>, Order>;

// The thread may be left behind.
void begin_reading(Order& order, Fd file) {
  if (order.bytes == 0 && ::ioctl(file.get(), BLKGETSIZE64, &order.bytes) != 0) return;
  std::packaged_task<uint64_t()> read(
      [file = std::move(file), bytes = order.bytes, drops_cache = order.drops_cache] {
        if (drops_cache) ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
        return digest_of_samples(file, bytes);
      });
  order.digest = read.get_future();
  if (!start_thread("pf-samples", std::move(read))) order.digest = {};
}

// QEMU's own network clients have no descriptor, and a read through QEMU could not be given up.
Result<> carry_out(const Exports& qemu, Orders orders) {
  if (orders.empty()) return {};
  std::vector<block_layer::Drive> drives;
  {
    BigLock lock(qemu);
    drives = PF_TRY(block_layer::drives(qemu));
  }
  const Instant deadline = now() + kPatience;
  for (block_layer::Drive& drive : drives) {
    for (size_t level = 0; level < drive.images.size(); ++level) {
      auto order = orders.find({drive.address, level});
      Fd& file = drive.images[level].file;
      if (order != orders.end() && file && !drive.is_cd)
        begin_reading(order->second, std::move(file));
    }
  }
  for (auto& [_, order] : orders) {
    if (!order.digest.valid()) continue;
    const bool is_done = order.digest.wait_until(deadline) == std::future_status::ready;
    order.traits->file_bytes = order.bytes;
    order.traits->digest = is_done ? order.digest.get() : 0;
    if (order.traits->digest == 0)
      say({"the disk ", order.traits->name, " could not be sampled, so its data is not compared"});
  }
  return {};
}

}  // namespace

// Others may write a shared image between the two hosts' reads.
Result<> sample_at_source(const Exports& qemu, Traits::Disks& disks) {
  Orders orders;
  for (auto& [address, disk] : disks) {
    for (size_t level = is_mirrored(disk) ? 1 : 0; level < disk.images.size(); ++level) {
      ImageTraits& image = disk.images[level];
      if (image.inode == 0 && image.storage.empty() && !image.is_shared)
        orders[{address, level}] = {.traits = &image};
    }
  }
  return carry_out(qemu, std::move(orders));
}

// A read-only file may have been converted onto a device, and have another layout there.
Result<> sample_at_destination(const Exports& qemu, const Traits::Disks& sources,
                               Traits::Disks& disks) {
  Orders orders;
  for (auto& [address, disk] : disks) {
    auto source = sources.find(address);
    if (source == sources.end()) continue;
    const size_t levels = std::min(disk.images.size(), source->second.images.size());
    for (size_t level = is_mirrored(source->second) ? 1 : 0; level < levels; ++level) {
      const ImageTraits& theirs = source->second.images[level];
      ImageTraits& own = disk.images[level];
      const bool is_wanted = theirs.inode == 0 || (own.inode == 0 && theirs.is_writable);
      if (is_wanted && theirs.digest != 0 && !theirs.is_shared &&
          needs_comparing(source->second, disk, level))
        orders[{address, level}] = {
            .traits = &own, .bytes = theirs.file_bytes, .drops_cache = true};
    }
  }
  return carry_out(qemu, std::move(orders));
}

}  // namespace pageferry::qemu

#include "vmm/qemu/disks/known_sectors.h"

#include <algorithm>
#include <ranges>

#include "vmm/qemu/disks/block_layer.h"
#include "vmm/qemu/disks/sector_watch.h"
#include "vmm/qemu/disks/write_hook.h"

namespace pageferry::qemu {
namespace {

using block_layer::Drive;
using block_layer::View;

// Calls `visit` with the big lock, for each drive that has a top image and is among `disks`.
Result<> for_each_drive(const Exports& qemu, auto& disks, auto visit) {
  if (disks.empty()) return {};
  BigLock lock(qemu);
  for (const Drive& drive : PF_TRY(block_layer::drives(qemu, block_layer::Files::kLeftOut))) {
    const auto disk = disks.find(drive.address);
    if (disk != disks.end() && drive.top != nullptr) visit(drive, disk->second);
  }
  return {};
}

// Whether the storage at both hosts would have the same bytes at the same offsets.
bool has_same_layout(const DiskTraits& source, const Drive& drive) {
  return !source.is_copied && source.format == block_layer::format_of(drive);
}

SectorDigests read_sectors(const Drive& drive, View view, const SectorDigests& wanted) {
  SectorDigests found;
  for (const uint64_t offset : wanted | std::views::keys) {
    std::array<unsigned char, kSectorBytes> sector{};
    if (block_layer::read_sector(drive, view, offset, sector))
      found[offset] = digest_of_sector(sector);
  }
  return found;
}

}  // namespace

Result<> note_sectors_at_source(const Exports& qemu, bool has_fragile_image, Traits::Disks& disks) {
  return for_each_drive(qemu, disks, [&](const Drive& drive, DiskTraits& disk) {
    disk.format = block_layer::format_of(drive);
    if (disk.is_copied) {
      disk.sectors = block_layer::mirrored_sectors(drive.top->node);
    } else if (disk.images[0].is_writable && !disk.images[0].is_shared &&
               !(has_fragile_image && block_layer::has_tables(disk.format))) {
      disk.sectors = block_layer::written_sectors(drive.top->node);
    }
  });
}

Result<> read_sectors_at_destination(const Exports& qemu, const Traits::Disks& sources,
                                     Traits::Disks& disks) {
  auto is_wanted = [&](const Traits::Disks::value_type& source) {
    const auto own = disks.find(source.first);
    return own != disks.end() && needs_sectors(source.second, own->second);
  };
  Traits::Disks wanted;
  std::ranges::copy_if(sources, std::inserter(wanted, wanted.end()), is_wanted);
  return for_each_drive(qemu, wanted, [&](const Drive& drive, const DiskTraits& source) {
    SectorDigests& own = disks.at(drive.address).sectors;
    if (source.is_copied) own = read_sectors(drive, View::kGuests, source.sectors);
    if (has_same_layout(source, drive)) own = read_sectors(drive, View::kStorages, source.sectors);
  });
}

Result<> inherit_sectors(const Exports& qemu, const Traits::Disks& sources) {
  return for_each_drive(qemu, sources, [](const Drive& drive, const DiskTraits& source) {
    if (has_same_layout(source, drive))
      block_layer::assume_written(drive.top->node, source.sectors);
  });
}

}  // namespace pageferry::qemu

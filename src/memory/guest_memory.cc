#include "memory/guest_memory.h"

#include <linux/mempolicy.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <set>
#include <utility>

#include "base/check.h"
#include "base/limits.h"
#include "os/descriptor.h"

namespace pageferry {
namespace {

uint64_t less(uint64_t bytes, uint64_t taken) { return bytes - std::min(bytes, taken); }

std::string how_to_get_huge_pages(const RegionFile& file, uint64_t page_bytes) {
  struct statfs mount{};
  if (::fstatfs(file.fd.get(), &mount) == 0 && mount.f_blocks > 0 && mount.f_bfree == 0) {
    return fmt::format("its hugetlbfs is full at {}, so mount that with a larger size",
                       format_size(mount.f_blocks * page_bytes));
  }
  const bool is_bound = (file.numa.mode & ~MPOL_MODE_FLAGS) == MPOL_BIND && file.numa.nodes != 0;
  const std::string pool =
      is_bound ? fmt::format("devices/system/node/node{}", std::countr_zero(file.numa.nodes))
               : "kernel/mm";
  return fmt::format("reserve them by raising /sys/{}/hugepages/hugepages-{}kB/nr_hugepages", pool,
                     page_bytes / kKiB);
}

bool has_shrunk(const RegionFile& file) {
  struct stat status{};
  return ::fstat(file.fd.get(), &status) == 0 &&
         static_cast<uint64_t>(status.st_size) < file.offset + file.bytes;
}

Error no_room_for(std::string_view what) {
  return fail("allocating guest memory: there is no room for {}; free memory, or enlarge the tmpfs",
              what)
      .error();
}

}  // namespace

Result<GuestMemory> GuestMemory::map(std::span<const RegionFile> regions) {
  GuestMemory memory = PF_TRY(open(regions));
  PF_TRY(memory.map_regions());
  return memory;
}

Result<GuestMemory> GuestMemory::open(std::span<const RegionFile> regions) {
  GuestMemory memory;
  memory.layout_ = PF_TRY(validate_regions(regions));
  for (const auto& [fd, offset, bytes, vmm_address, numa] : regions) {
    Fd copy = PF_TRY(duplicate(fd.get()));
    memory.ids_.push_back(PF_TRY(FileId::of(copy)));
    memory.files_.push_back({std::move(copy), offset, bytes, vmm_address, numa});
  }
  return memory;
}

Result<> GuestMemory::await_free_locks() const {
  std::vector<int> huge;
  for (size_t region = 0; region < files_.size(); ++region) {
    if (!has_small_pages(region)) huge.push_back(files_[region].fd.get());
  }
  return Puncher::await_free_locks(huge);
}

Result<> GuestMemory::map_regions() {
  if (!mappings_.empty()) return {};
  std::vector<GuardedMapping> mappings;
  for (const RegionFile& file : files_) {
    mappings.push_back(PF_TRY(
        GuardedMapping::map(file.fd, file.offset, file.bytes, GuardedMapping::OnPoison::kBreak)));
  }
  mappings_ = std::move(mappings);
  return {};
}

void GuestMemory::forbid_writes() const {
  for (const GuardedMapping& mapping : mappings_) {
    std::span bytes = mapping.bytes();
    // Changing the rights of pages that are mapped would lock our address space for long.
    for (uint64_t done = 0; done < bytes.size(); done += kGiB) {
      ::madvise(&bytes[done], std::min(kGiB, bytes.size() - done), MADV_DONTNEED);
    }
    ::mprotect(bytes.data(), bytes.size(), PROT_READ);
  }
}

void GuestMemory::note_hole(Extent extent, std::vector<Puncher::Hole>& holes) const {
  const RegionFile& file = files_[extent.region];
  if (may_hold_data(file, extent.offset, extent.bytes))
    holes.push_back({file.fd.get(), file.offset + extent.offset, extent.bytes});
}

uint64_t GuestMemory::bytes_in_file_of(size_t region) const {
  uint64_t bytes = 0;
  for (size_t other = 0; other < files_.size(); ++other)
    bytes += ids_[other] == ids_[region] ? files_[other].bytes : 0;
  return bytes;
}

bool GuestMemory::shares_its_file(size_t region) const {
  struct stat status{};
  return ::fstat(files_[region].fd.get(), &status) != 0 ||
         std::cmp_greater(status.st_size, bytes_in_file_of(region));
}

// A file with a name keeps the huge pages that a mapping has reserved, long after its VMM has gone.
void GuestMemory::note_reserve(size_t region, std::vector<Puncher::Hole>& holes) const {
  const int file = files_[region].fd.get();
  const uint64_t ours = bytes_in_file_of(region);
  struct stat status{};
  if (!has_small_pages(region) && ::fstat(file, &status) == 0 && status.st_nlink > 0 &&
      std::cmp_equal(status.st_size, ours) && status.st_blocks * S_BLKSIZE < status.st_size)
    holes.push_back({.file = file, .bytes = ours, .truncates = true});
}

Result<> GuestMemory::prepare_for_arrival(const Puncher& puncher) const {
  std::vector<Puncher::Hole> holes;
  for (size_t region = 0; region < files_.size(); ++region) {
    if (has_small_pages(region)) note_hole(layout_.whole(region), holes);
  }
  PF_TRY(follow_numa_policy());
  return puncher.punch(holes);
}

Result<> GuestMemory::follow_numa_policy() const {
  for (size_t region = 0; region < files_.size(); ++region)
    PF_TRY(bind_to(mappings_[region].bytes(), files_[region].numa));
  return {};
}

bool GuestMemory::suits_huge_pages(uint64_t hole_bytes, uint64_t whole_hole_bytes) const {
  uint64_t bytes = 0;
  for (size_t region = 0; region < files_.size(); ++region) {
    if (!has_small_pages(region)) continue;
    // Each range of the source's would lie across two huge pages of this file.
    if (hole_bytes != 0 && files_[region].offset % kTransparentPageBytes != 0) return false;
    bytes += files_[region].bytes;
  }
  return less(hole_bytes, whole_hole_bytes) <= less(bytes, hole_bytes) / kGrowthDivisor;
}

void GuestMemory::take_single_blocks() const {
  mending_->takes_single_blocks = true;
  for (size_t region = 0; region < files_.size(); ++region) {
    std::span bytes = mappings_[region].bytes();
    // This fails only if the kernel has no transparent huge pages.
    if (has_small_pages(region)) ::madvise(bytes.data(), bytes.size(), MADV_NOHUGEPAGE);
  }
}

uint64_t GuestMemory::small_bytes_on(dev_t device) const {
  uint64_t bytes = 0;
  for (size_t region = 0; region < files_.size(); ++region) {
    if (has_small_pages(region) && ids_[region].device == device) bytes += files_[region].bytes;
  }
  return bytes;
}

uint64_t GuestMemory::Promise::bytes_to_take() const {
  return less(memory->hole_bytes(), hole_bytes);
}

// What the `others` leave of that region's file system. A page that one takes between our looks at
// it and at the file system counts twice, so we look again if that could decide.
Result<uint64_t> GuestMemory::room_for(size_t region, uint64_t needed,
                                       std::span<const Promise> others) const {
  auto promised = [&] {
    uint64_t bytes = 0;
    for (const Promise& other : others)
      bytes += std::min(other.bytes_to_take(), other.memory->small_bytes_on(ids_[region].device));
    return bytes;
  };
  for (uint64_t before = promised();;) {
    struct statfs system{};
    if (::fstatfs(files_[region].fd.get(), &system) != 0)
      return fail_errno("measuring the room for guest memory");
    uint64_t free = system.f_blocks != 0 ? system.f_bavail * kBlockBytes : UINT64_MAX;
    uint64_t after = promised();
    if (less(free, before) >= needed || less(free, after) < needed) return less(free, before);
    before = after;
  }
}

Result<> GuestMemory::check_room(uint64_t hole_bytes, uint64_t free_bytes,
                                 std::span<const Promise> others) const {
  uint64_t needed = 0;
  uint64_t room = 0;
  std::set<dev_t> devices;
  for (size_t region = 0; region < files_.size(); ++region) {
    if (!has_small_pages(region) || !devices.insert(ids_[region].device).second) continue;
    uint64_t bytes = small_bytes_on(ids_[region].device);
    room += std::min(PF_TRY(room_for(region, less(bytes, hole_bytes), others)), bytes);
    needed += bytes;
  }
  for (const Promise& other : others) free_bytes = less(free_bytes, other.bytes_to_take());
  needed = less(needed, hole_bytes);
  if (needed > std::min(room, free_bytes)) return std::unexpected(no_room_for(format_size(needed)));
  return {};
}

Result<> GuestMemory::zero(std::span<const Extent> extents, const Puncher& puncher,
                           const Regions& kept_whole) const {
  auto is_freed = [&](size_t region) { return has_small_pages(region) && !kept_whole[region]; };
  std::vector<Puncher::Hole> holes;
  for (Extent extent : extents) {
    if (is_freed(extent.region)) note_hole(extent, holes);
  }
  bool are_punched = puncher.punch(holes).has_value();
  for (Extent extent : extents) {
    if (!is_freed(extent.region)) {
      std::memset(at(extent.region, extent.offset), 0, extent.bytes);
    } else if (!are_punched) {
      PF_TRY(overwrite_data(extent));
    }
  }
  return {};
}

// A hole reads as zeros already, and the VM was not admitted for filling it.
Result<> GuestMemory::overwrite_data(Extent extent) const {
  Result<> had;
  auto overwrite = [&](uint64_t offset, uint64_t bytes) {
    had = allocate({extent.region, offset, bytes});
    if (had) std::memset(at(extent.region, offset), 0, bytes);
    return had.has_value();
  };
  visit_data(files_[extent.region], extent.offset, extent.bytes, std::ref(overwrite));
  return had;
}

Result<> GuestMemory::allocate(Extent extent) const {
  return populate(extent, MADV_POPULATE_WRITE);
}

Result<> GuestMemory::prefault(Extent extent) const {
  if (intact()) return populate(extent, MADV_POPULATE_READ);
  std::byte last{};
  return peek(extent.region, extent.offset + extent.bytes - 1, {&last, 1});
}

Result<> GuestMemory::peek(size_t region, uint64_t offset, std::span<std::byte> into) const {
  const RegionFile& file = files_[region];
  PF_CHECK(offset <= file.bytes && into.size() <= file.bytes - offset);
  ssize_t count =
      ::pread(file.fd.get(), into.data(), into.size(), static_cast<off_t>(file.offset + offset));
  if (count < 0 && errno != EIO) return fail_errno("reading guest memory");
  if (count == std::ssize(into)) return {};
  if (has_shrunk(file))
    return fail(Error::Kind::kInvalid, "reading guest memory: the VMM has shrunk its file");
  return fail(Error::Kind::kRefused,
              "the page at {:#x} of region {} cannot be read; look for a memory error in dmesg",
              offset + std::max<ssize_t>(count, 0), region);
}

uint64_t GuestMemory::allocated_bytes(size_t region) const {
  const RegionFile& file = files_[region];
  struct stat status{};
  if (::fstat(file.fd.get(), &status) != 0) return 0;
  if (has_small_pages(region) && std::cmp_greater(status.st_size, file.bytes)) {
    if (std::optional<uint64_t> own = count_data(file, 0, file.bytes)) return *own;
  }
  uint64_t bytes = status.st_blocks * S_BLKSIZE;
  for (size_t earlier = 0; earlier < region; ++earlier) {
    if (ids_[earlier] == ids_[region]) bytes -= std::min(bytes, files_[earlier].bytes);
  }
  return std::min(bytes, files_[region].bytes);
}

uint64_t GuestMemory::hole_bytes() const {
  uint64_t bytes = 0;
  for (size_t region = 0; region < files_.size(); ++region) {
    if (has_small_pages(region)) bytes += files_[region].bytes - allocated_bytes(region);
  }
  return bytes;
}

uint64_t GuestMemory::whole_hole_bytes() const {
  uint64_t bytes = 0;
  for (size_t region = 0; region < files_.size(); ++region) {
    const RegionFile& file = files_[region];
    if (!has_small_pages(region) || allocated_bytes(region) == file.bytes) continue;
    for (uint64_t at = 0; at < file.bytes;) {
      // A range that begins with data needs no counting, and most ranges with data do.
      const uint64_t data = may_hold_data(file, at, kBlockBytes)
                                ? at
                                : next_data(file, at, file.bytes, kTransparentPageBytes);
      bytes += data - at;
      at = data + kTransparentPageBytes;
    }
  }
  return bytes;
}

GuestMemory::Regions GuestMemory::regions_without_holes() const {
  Regions regions;
  for (size_t region = 0; region < files_.size(); ++region)
    regions[region] = has_small_pages(region) && allocated_bytes(region) == files_[region].bytes;
  return regions;
}

void GuestMemory::discard(const std::atomic<bool>& gives_up) const {
  std::vector<Puncher::Hole> holes;
  for (size_t region = 0; region < files_.size(); ++region) {
    note_reserve(region, holes);
    note_hole(layout_.whole(region), holes);
  }
  // Only the VMM can make this fail, by sealing its file, and the memory then goes when it exits.
  Puncher::give_back(holes, gives_up);
}

void GuestMemory::free_reserves() const {
  std::vector<Puncher::Hole> holes;
  for (size_t region = 0; region < files_.size(); ++region) {
    struct stat status{};
    if (::fstat(files_[region].fd.get(), &status) == 0 && status.st_blocks == 0)
      note_reserve(region, holes);
  }
  std::ignore = Puncher().punch(holes);
}

bool GuestMemory::intact() const { return std::ranges::all_of(mappings_, &GuardedMapping::intact); }

Result<> GuestMemory::check_writes(uint64_t mends) const {
  if (intact_since(mends)) return {};
  if (std::ranges::any_of(mappings_, &GuardedMapping::has_met_poison))
    return fail("a page of the VM cannot be written; look for a memory error in dmesg");
  if (std::ranges::any_of(files_, has_shrunk))
    return fail(Error::Kind::kInvalid, "the VM's memory was cut short");
  auto broken = std::ranges::find_if_not(mappings_, &GuardedMapping::intact);
  Error why = explain_shortage(broken == mappings_.end() ? 0 : broken - mappings_.begin());
  if (Result<> mended = mend(); !mended) return fail("{}", mended.error().message);
  return std::unexpected(why);
}

Result<> GuestMemory::mend() const {
  std::unique_lock lock(mending_->mutex, std::try_to_lock);
  if (!lock || intact()) return {};
  PF_TRY(await_free_locks());
  for (size_t region = 0; region < files_.size(); ++region) {
    const RegionFile& file = files_[region];
    PF_TRY(mappings_[region].mend(file.fd, file.offset, [&] {
      ++mending_->count;
      if (mending_->takes_single_blocks) take_single_blocks();
      return bind_to(mappings_[region].bytes(), file.numa);
    }));
  }
  return {};
}

Result<> GuestMemory::populate(Extent extent, int advice) const {
  PF_CHECK(extent.region < files_.size());
  uint64_t region_bytes = files_[extent.region].bytes;
  PF_CHECK(extent.offset <= region_bytes && extent.bytes <= region_bytes - extent.offset);
  // Each call holds the lock on our address space, and any thread that needs memory waits. So a
  // huge page, which takes long to zero, is first touched, which locks only its own mapping.
  uint64_t page_bytes = shapes()[extent.region].page_bytes;
  uint64_t step = std::max(2 * kMiB, page_bytes);
  for (uint64_t done = 0; done < extent.bytes; done += step) {
    uint64_t bytes = std::min(step, extent.bytes - done);
    std::byte* start = at(extent.region, extent.offset + done);
    if (step == page_bytes && advice == MADV_POPULATE_WRITE) {
      std::ignore = std::byte{*static_cast<volatile std::byte*>(start)};
    }
    if (!intact()) return std::unexpected(explain_shortage(extent.region));
    if (::madvise(start, bytes, advice) == 0) continue;
    if (errno == EFAULT || errno == ENOMEM) return std::unexpected(explain_shortage(extent.region));
    return fail_errno("faulting guest memory in");
  }
  return {};
}

Error GuestMemory::explain_shortage(size_t region) const {
  if (has_shrunk(files_[region])) {
    return fail(Error::Kind::kInvalid,
                "allocating guest memory: the VMM has shrunk the file of region {}", region)
        .error();
  }

  if (has_small_pages(region)) return no_room_for("more of it");
  uint64_t page_bytes = shapes()[region].page_bytes;
  uint64_t needed = 0;
  for (RegionShape shape : shapes()) needed += shape.page_bytes == page_bytes ? shape.bytes : 0;
  return fail("allocating guest memory: too few huge pages: the VM needs {} of {}; {}",
              needed / page_bytes, format_size(page_bytes),
              how_to_get_huge_pages(files_[region], page_bytes))
      .error();
}

}  // namespace pageferry

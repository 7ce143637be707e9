#include "guest/memory.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <bit>

#include "base/units.h"

namespace pageferry::guest {
namespace {

constexpr uint64_t kSmallPageBytes = 4 * kKiB;

Result<Memory::Region> create_region(RegionShape shape, const Memory::Options& options) {
  unsigned flags = MFD_CLOEXEC | MFD_ALLOW_SEALING;
  if (shape.page_bytes > kSmallPageBytes) {
    flags |= MFD_HUGETLB | std::countr_zero(shape.page_bytes) << MAP_HUGE_SHIFT;
  }
  Memory::Region region{.bytes = shape.bytes, .page_bytes = shape.page_bytes};
  region.file = Fd(options.directory.empty()
                       ? memfd_create("guest-memory", flags)
                       : open(options.directory.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  if (!region.file) return fail_errno("creating a file for memory");
  if (ftruncate(region.file.get(), static_cast<off_t>(shape.bytes)) != 0) {
    return fail_errno("sizing the file for memory");
  }
  int map_flags = options.incoming ? MAP_NORESERVE : 0;
  region.mapping = PF_TRY(map_shared(region.file, shape.bytes, map_flags));
  if (options.untracked_writes) {
    region.second_mapping = PF_TRY(map_shared(region.file, shape.bytes, map_flags));
  }
  return region;
}

}  // namespace

Result<Memory> Memory::create(std::span<const RegionShape> shapes, Options options) {
  Memory memory;
  uint64_t offset = 0;
  uint64_t pages = 0;
  for (RegionShape shape : shapes) {
    if (options.backing == Backing::kShmem) shape.page_bytes = kSmallPageBytes;
    Result<Region> region = create_region(shape, options);
    if (!region) {
      return fail("getting {}: {}; reserve more huge pages, or pass --backing shmem",
                  describe({&shape, 1}), region.error().message);
    }
    region->offset = std::exchange(offset, offset + shape.bytes);
    region->first_page = std::exchange(pages, pages + shape.bytes / shape.page_bytes);
    memory.regions_.push_back(std::move(*region));
  }
  return memory;
}

Backing Memory::backing() const {
  auto is_huge = [](const Region& region) { return region.page_bytes > kSmallPageBytes; };
  return std::ranges::any_of(regions_, is_huge) ? Backing::kHugetlb : Backing::kShmem;
}

}  // namespace pageferry::guest

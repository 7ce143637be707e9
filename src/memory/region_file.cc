#include "memory/region_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <optional>

#include "base/limits.h"
#include "memory/linux_abi.h"
#include "memory/shared_backing.h"
#include "os/descriptor.h"

namespace pageferry {
namespace {

using enum Error::Kind;

// No user address is this high, and below it the sums of addresses and lengths cannot overflow.
constexpr uint64_t kAddressLimit = uint64_t{1} << 57;

Result<uint64_t> page_bytes_of(const Fd& file) {
  // Only tmpfs and hugetlbfs have seals, and asking for them never calls into a file system that
  // the VMM serves itself, as fstatfs() would.
  struct statfs system{};
  if (::fcntl(file.get(), F_GET_SEALS) < 0 || ::fstatfs(file.get(), &system) != 0 ||
      (system.f_type != TMPFS_MAGIC && system.f_type != HUGETLBFS_MAGIC)) {
    return fail(kInvalid, "its file must be a memfd, or a file on tmpfs or hugetlbfs");
  }
  return system.f_bsize;
}

Result<RegionShape> shape_of(const RegionFile& region) {
  RegionShape shape{region.bytes, PF_TRY(page_bytes_of(region.fd))};
  PF_TRY(validate_shapes({&shape, 1}));
  if (region.offset % shape.page_bytes != 0 || region.vmm_address % shape.page_bytes != 0) {
    return fail(kInvalid, "its address and file offset must be multiples of its page size, {}",
                format_size(shape.page_bytes));
  }
  if (region.vmm_address >= kAddressLimit) return fail(kInvalid, "its address is impossible");

  struct stat file{};
  if (::fstat(region.fd.get(), &file) != 0) return fail_errno("reading its file's size");
  uint64_t file_bytes = file.st_size;
  if (region.offset > file_bytes || region.bytes > file_bytes - region.offset) {
    return fail(kInvalid, "it reaches past the end of its file, which has {} bytes", file_bytes);
  }
  return shape;
}

bool overlap(const RegionFile& a, const RegionFile& b, bool same_file) {
  auto meet = [&](uint64_t a_start, uint64_t b_start) {
    return a_start < b_start + b.bytes && b_start < a_start + a.bytes;
  };
  return meet(a.vmm_address, b.vmm_address) ||
         (same_file && meet(a.offset, b.offset) && !regions_may_share_backing());
}

bool is_long_enough(const RegionFile& region) {
  struct stat file{};
  return ::fstat(region.fd.get(), &file) == 0 &&
         static_cast<uint64_t>(file.st_size) >= region.offset + region.bytes;
}

uint64_t seek_data(const RegionFile& region, uint64_t from) {
  off_t found = ::lseek(region.fd.get(), static_cast<off_t>(region.offset + from), SEEK_DATA);
  if (found >= 0) return std::min(found - region.offset, region.bytes);
  return errno == ENXIO && is_long_enough(region) ? region.bytes : from;
}

}  // namespace

std::optional<uint64_t> count_data(const RegionFile& region, uint64_t offset, uint64_t bytes) {
  const uint64_t range[] = {region.offset + offset, bytes};
  linux_abi::CacheCounts counts{};
  if (::syscall(linux_abi::kCachestat, region.fd.get(), range, &counts, 0) == 0)
    return (counts.cached + counts.evicted) * kBlockBytes;
  if (errno == EOPNOTSUPP) return bytes;  // It has huge pages.
  return {};
}

bool visit_data(const RegionFile& region, uint64_t offset, uint64_t bytes, const VisitData& visit) {
  uint64_t data = count_data(region, offset, bytes).value_or(bytes);
  if (data == 0) return true;
  if (data >= bytes) return visit(offset, bytes);
  uint64_t half = bytes / kBlockBytes / 2 * kBlockBytes;
  return visit_data(region, offset, half, visit) &&
         visit_data(region, offset + half, bytes - half, visit);
}

Result<VmmLayout> validate_regions(std::span<const RegionFile> regions) {
  VmmLayout layout;
  std::vector<FileId> files;
  for (size_t i = 0; i < regions.size(); ++i) {
    auto shape = shape_of(regions[i]);
    if (!shape) return fail(shape.error().kind, "region {}: {}", i, shape.error().message);
    files.push_back(PF_TRY(FileId::of(regions[i].fd)));
    for (size_t earlier = 0; earlier < i; ++earlier) {
      if (overlap(regions[earlier], regions[i], files[earlier] == files[i])) {
        return fail(kInvalid, "regions {} and {} overlap, in memory or in a file", earlier, i);
      }
    }
    layout.add(regions[i].vmm_address, *shape);
  }
  PF_TRY(validate_shapes(layout.shapes()));
  return layout;
}

Result<> punch_out(const RegionFile& region) {
  if (::fallocate(region.fd.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                  static_cast<off_t>(region.offset), static_cast<off_t>(region.bytes)) != 0) {
    return fail_errno("emptying guest memory");
  }
  return {};
}

// Counting takes time for each page that is found, and none for a hole. So the steps grow until one
// finds data, and then begin small again.
uint64_t next_data(const RegionFile& region, uint64_t from, uint64_t limit, uint64_t grain) {
  for (uint64_t at = from, step = grain; at < limit;) {
    uint64_t bytes = std::min(step, limit - at);
    std::optional<uint64_t> data = count_data(region, at, bytes);
    if (!data) {
      uint64_t found = seek_data(region, from);
      return found >= limit ? limit : found - (found - from) % grain;
    }
    if (*data > 0 && step == grain) return at;
    if (*data == 0) at += bytes;
    step = *data == 0 ? 4 * step : grain;
  }
  return is_long_enough(region) ? limit : from;
}

bool may_hold_data(const RegionFile& region, uint64_t offset, uint64_t bytes) {
  return count_data(region, offset, bytes) != 0 || !is_long_enough(region);
}

void for_each_data(const RegionFile& region, uint64_t step, const VisitData& visit) {
  if (!count_data(region, 0, kBlockBytes)) return seek_each_data(region, step, visit);
  for (uint64_t at = 0; at < region.bytes; at += step) {
    if (!visit_data(region, at, std::min(step, region.bytes - at), visit)) return;
  }
}

void seek_each_data(const RegionFile& region, uint64_t step, const VisitData& visit) {
  for (uint64_t at = seek_data(region, 0); at < region.bytes; at = seek_data(region, at)) {
    off_t hole = ::lseek(region.fd.get(), static_cast<off_t>(region.offset + at), SEEK_HOLE);
    uint64_t limit = hole < 0 ? region.bytes : std::min(hole - region.offset, region.bytes);
    for (; at < limit; at = std::min(at + step, limit)) {
      if (!visit(at, std::min(step, limit - at))) return;
    }
  }
}

}  // namespace pageferry

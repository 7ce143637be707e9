#include "vmm/library/lent_region.h"

#include <linux/mempolicy.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <thread>

#include "base/check.h"
#include "base/limits.h"
#include "memory/linux_abi.h"
#include "vmm/stripes.h"

namespace pageferry::vmm {
namespace {

using linux_abi::PageRun;

constexpr uint64_t kTrayBlocks = 256;
constexpr uint64_t kTrayBytes = kTrayBlocks * kBlockBytes;

// Mappings of huge pages never merge by themselves. So each aligned group of this many is mapped
// anew when it is whole, and each group of groups, and no step has many mappings to tear down.
constexpr uint64_t kGroup = 16;

constexpr Duration kRetry = 100us;

constexpr int kReadWrite = PROT_READ | PROT_WRITE;

void* pointer(uint64_t address) { return reinterpret_cast<void*>(address); }
uint64_t address_of(const void* pointer) { return reinterpret_cast<uintptr_t>(pointer); }

// Maps small pages that trap until they are filled, anywhere if `at` is null. They become
// accessible last, or mlockall() would fill them with zeros.
Result<std::byte*> map_empty(void* at, uint64_t bytes, const Userfaultfd& userfaultfd) {
  int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | (at != nullptr ? MAP_FIXED : 0);
  void* start = ::mmap(at, bytes, PROT_NONE, flags, -1, 0);
  if (start == MAP_FAILED) return fail_errno("mapping small pages to lend");
  ::munlock(start, bytes);
  // A page that is shared, with a child or with its twin, cannot be moved. A kernel that lacks a
  // feature refuses the advice against it.
  for (int advice : {MADV_DONTFORK, MADV_UNMERGEABLE, MADV_NOHUGEPAGE, MADV_DONTDUMP}) {
    ::madvise(start, bytes, advice);
  }
  PF_TRY(userfaultfd.watch_small_pages(address_of(start), bytes));
  if (::mprotect(start, bytes, kReadWrite) != 0) return fail_errno("opening small pages to lend");
  return static_cast<std::byte*>(start);
}

// Has the kernel replace each of these small pages by a copy, which it refuses if anybody else has
// a reference to one. It shows that in no other way. A policy that names no node matches no page,
// so they are copied even on a host with one node.
bool renew(uint64_t address, uint64_t bytes) {
  return ::syscall(SYS_mbind, address, bytes, MPOL_LOCAL, nullptr, 0,
                   MPOL_MF_MOVE | MPOL_MF_STRICT) == 0;
}

// The kernel gives a new mapping the highest gap that fits. So none is given a hole in the region
// while there is room above it for all of the region, and to spare. In the legacy layout it gives
// the lowest, which only a second trial can rule out.
bool has_room_above(const RegionFile& region) {
  uint64_t bytes = region.bytes + kGiB;
  auto trial = [&] {
    return ::mmap(nullptr, bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  };
  void* first = trial();
  if (first == MAP_FAILED) return false;
  void* second = trial();
  ::munmap(first, bytes);
  if (second != MAP_FAILED) ::munmap(second, bytes);
  bool goes_down = second != MAP_FAILED && address_of(second) < address_of(first);
  return goes_down && address_of(first) > region.vmm_address;
}

// The kernel's word on which small pages exist, up to a tray of them.
struct Found {
  std::array<PageRun, kTrayBlocks> runs;
  int count = -1;  // Negative if the scan failed.

  Found(const Fd& pagemap, uint64_t address, uint64_t bytes) {
    linux_abi::ScanRequest request{
        .start = address,
        .end = address + bytes,
        .vec = address_of(runs.data()),
        .vec_len = runs.size(),
        .max_pages = kTrayBlocks,
        .category_anyof_mask = linux_abi::kPageIsPresent | linux_abi::kPageIsSwapped,
        .return_mask = linux_abi::kPageIsTracked};
    count = ::ioctl(pagemap.get(), linux_abi::kPagemapScan, &request);
  }

  std::span<const PageRun> all() const { return std::span(runs).first(std::max(count, 0)); }
};

}  // namespace

void LentRegion::Unmap::operator()(std::byte* address) const { ::munmap(address, bytes); }

LentRegion::LentRegion(const RegionFile& file, RegionShape shape,
                       std::span<const Userfaultfd> queues, const Fd& pagemap)
    : file_(file),
      shape_(shape),
      queues_(queues),
      pagemap_(pagemap),
      whole_(nullptr, Unmap{file.bytes}),
      tray_(nullptr, Unmap{kTrayBytes}),
      pages_(shape.bytes / shape.page_bytes) {}

Result<std::unique_ptr<LentRegion>> LentRegion::open(const RegionFile& file, RegionShape shape,
                                                     std::span<const Userfaultfd> queues,
                                                     const Fd& pagemap) {
  std::unique_ptr<LentRegion> region(new LentRegion(file, shape, queues, pagemap));
  region->tray_.reset(PF_TRY(map_empty(nullptr, kTrayBytes, queues[0])));
  if (!queues[0].can_move(address_of(region->tray_.get()))) {
    return fail("this kernel cannot take lent pages back; upgrade to Linux 6.8 or later");
  }
  if (!renew(address_of(region->tray_.get()), kTrayBytes)) {
    return fail_errno("asking if I/O holds lent pages (may the VMM call mbind?)");
  }
  if (!region->empty_tray()) return fail_errno("freeing lent pages (may the VMM call madvise?)");
  void* whole = ::mmap(nullptr, file.bytes, kReadWrite, MAP_SHARED | MAP_NORESERVE, file.fd.get(),
                       static_cast<off_t>(file.offset));
  if (whole == MAP_FAILED) return fail_errno("mapping guest memory a second time");
  region->whole_.reset(static_cast<std::byte*>(whole));
  for (int advice : {MADV_DONTFORK, MADV_DONTDUMP}) ::madvise(whole, file.bytes, advice);
  for (uint64_t offset = 0; offset < shape.bytes; offset += stripe_bytes(shape)) {
    PF_TRY(map_empty(pointer(file.vmm_address + offset),
                     std::min(stripe_bytes(shape), shape.bytes - offset),
                     queues[queue_at(shape, offset)]));
  }
  PF_TRY(region->keep_out_of_swap());
  return region;
}

Result<> LentRegion::check_room_above() const {
  if (has_room_above(file_)) return {};
  return fail(
      "another mapping could be put into the VM's memory while lent pages are taken back; "
      "have the VMM map that at a low address, in the kernel's usual layout, or migrate without "
      "lending");
}

// The guest's own pages are never swapped, and kernels have had bugs in moving pages that are. Both
// ends of a move must be locked alike.
Result<> LentRegion::keep_out_of_swap() const {
  void* guest = pointer(file_.vmm_address);
  if (::mlock2(guest, shape_.bytes, MLOCK_ONFAULT) == 0 &&
      ::mlock2(tray_.get(), kTrayBytes, MLOCK_ONFAULT) == 0) {
    return {};
  }
  ::munlock(guest, shape_.bytes);
  if (struct sysinfo host{}; ::sysinfo(&host) == 0 && host.totalswap == 0) return {};
  return fail(
      "lent pages could be swapped out; raise the VMM's RLIMIT_MEMLOCK above the VM's size, or "
      "turn swap off");
}

LentRegion::Progress LentRegion::take_back(uint64_t offset, uint64_t bytes) {
  uint64_t limit = (offset + bytes) / shape_.page_bytes;
  uint64_t first = skip(offset / shape_.page_bytes, limit, State::kWhole);
  if (first == limit) return Progress::kDone;
  Progress folding = fold(skip(first, limit, State::kFolded), limit);
  if (folding == Progress::kMore) return folding;

  // What lies before a pin need not wait for it.
  uint64_t folded = skip(first, limit, State::kFolded);
  return folded > first && map_whole(first, folded) ? folding : Progress::kStuck;
}

uint64_t LentRegion::first_not_whole(uint64_t offset, uint64_t bytes) const {
  uint64_t page_bytes = shape_.page_bytes;
  return skip(offset / page_bytes, (offset + bytes) / page_bytes, State::kWhole) * page_bytes;
}

// The first page from `page` on that has not come as far as `least`, or else `limit`.
uint64_t LentRegion::skip(uint64_t page, uint64_t limit, State least) const {
  while (page < limit && pages_[page] >= least) ++page;
  return page;
}

// A page counts as folded only when a scan has found no small page in it.
LentRegion::Progress LentRegion::fold(uint64_t page, uint64_t limit) {
  if (page == limit) return Progress::kDone;
  // Each stripe is a mapping of its own, and no move may cross into the next.
  uint64_t stripe = stripe_bytes(shape_) / shape_.page_bytes;
  uint64_t end = page;
  for (limit = std::min(limit, page - page % stripe + stripe);
       end < limit && pages_[end] == State::kLent;) {
    ++end;
  }
  Found lent(pagemap_, file_.vmm_address + page * shape_.page_bytes,
             (end - page) * shape_.page_bytes);
  if (lent.count < 0) return Progress::kStuck;
  if (lent.count > 0) end = (lent.runs[0].start - file_.vmm_address) / shape_.page_bytes;
  for (; page < end; ++page) pages_[page] = State::kFolded;
  return lent.count == 0 || fold_tray(lent.all()) ? Progress::kMore : Progress::kStuck;
}

// Moves small pages out of the guest's reach, and only then copies them into the file. The kernel
// refuses to move a page that is pinned. One that I/O holds by a plain reference is moved, and has
// to be put back. Returns false if none was copied.
bool LentRegion::fold_tray(std::span<const PageRun> runs) {
  // What is left there would pass for pages that this call has moved.
  if (!is_tray_empty_ && !empty_tray()) return false;
  const uint64_t tray = address_of(tray_.get());
  std::array<uint64_t, kTrayBlocks> origins;  // Of each place in the tray.
  uint64_t used = 0;
  for (const PageRun& run : runs) {
    queues_[0].move(run.start, tray + used * kBlockBytes, run.end - run.start);
    for (uint64_t at = run.start; at < run.end; at += kBlockBytes) {
      origins.at(used++) = at - file_.vmm_address;
    }
  }

  // A move may stop halfway, and only the tray itself is a sure account of what was moved.
  Found moved(pagemap_, tray, kTrayBytes);
  while (moved.count < 0) moved = Found(pagemap_, tray, kTrayBytes);
  if (moved.count == 0) return false;
  uint64_t unheld = count_unheld(used);
  for (const PageRun& run : moved.all()) {
    for (uint64_t at = run.start; at < run.end; at += kBlockBytes) {
      uint64_t place = (at - tray) / kBlockBytes;
      if (place < unheld) {
        std::memcpy(whole_.get() + origins[place], pointer(at), kBlockBytes);
      } else {
        put_back(at, origins[place]);
      }
    }
  }
  empty_tray();
  return moved.runs[0].start < tray + unheld * kBlockBytes;
}

bool LentRegion::empty_tray() {
  is_tray_empty_ = ::madvise(tray_.get(), kTrayBytes, linux_abi::kDontNeedEvenIfLocked) == 0;
  return is_tray_empty_;
}

// How many of the tray's first blocks are known to have no other user. None can get one there.
uint64_t LentRegion::count_unheld(uint64_t blocks) const {
  const uint64_t tray = address_of(tray_.get());
  if (renew(tray, blocks * kBlockBytes)) return blocks;
  uint64_t unheld = 0;
  for (uint64_t more = 1; unheld + more < blocks; unheld += more, more *= 2) {
    if (!renew(tray + unheld * kBlockBytes, more * kBlockBytes)) break;
  }
  return unheld;
}

// It is the only copy of that block, and nothing but a shortage keeps it in the tray.
void LentRegion::put_back(uint64_t place, uint64_t offset) const {
  const Userfaultfd& queue = queues_[queue_at(shape_, offset)];
  while (!queue.move(place, file_.vmm_address + offset, kBlockBytes) &&
         Found(pagemap_, place, kBlockBytes).count != 0) {
    std::this_thread::sleep_for(kRetry);
  }
  // Whoever holds it may be waiting for it.
  queue.wake(file_.vmm_address + offset, kBlockBytes);
}

// The kernel swaps mappings in one step, after every fault on the old one has been queued. So a
// thread either finds the huge page, or is woken here and finds it then.
bool LentRegion::map_whole(uint64_t first, uint64_t limit) {
  first = largest_folded_group(first).first;
  limit = largest_folded_group(limit - 1).second;
  uint64_t offset = first * shape_.page_bytes, bytes = (limit - first) * shape_.page_bytes;
  if (!map_over(offset, bytes)) return false;
  for (uint64_t page = first; page < limit; ++page) pages_[page] = State::kWhole;
  wake(offset, bytes);
  // It only spares the guest a short trap.
  ::madvise(pointer(file_.vmm_address + offset), bytes, MADV_POPULATE_WRITE);
  return true;
}

// Nearly every refusal leaves the old mapping. But the kernel clears it away before it allocates
// the new one, as it does for mremap(), and if that fails all of the range is a hole. There is room
// above, so only a thread that asks for this very address is given it. The guest would then read
// what is not its own, and only a page that still traps shows that there was no hole.
bool LentRegion::map_over(uint64_t offset, uint64_t bytes) const {
  void* start = pointer(file_.vmm_address + offset);
  auto map = [&](int how) {
    return ::mmap(start, bytes, kReadWrite, MAP_SHARED | MAP_NORESERVE | how, file_.fd.get(),
                  static_cast<off_t>(file_.offset + offset)) == start;
  };
  if (map(MAP_FIXED)) return true;
  while (!map(MAP_FIXED_NOREPLACE)) {
    bool is_occupied = errno == EEXIST;
    bool is_mapped = ::msync(start, bytes, MS_ASYNC) == 0;
    if (!is_mapped && !is_occupied) {
      std::this_thread::sleep_for(kRetry);
      continue;
    }
    uint64_t folded = first_not_whole(offset, bytes);
    bool guest_memory_has_no_hole =
        is_mapped && queues_[queue_at(shape_, folded)].can_move(file_.vmm_address + folded);
    PF_CHECK(guest_memory_has_no_hole);
    return false;
  }
  return true;
}

std::pair<uint64_t, uint64_t> LentRegion::largest_folded_group(uint64_t page) const {
  std::pair<uint64_t, uint64_t> group{page, page + 1};
  for (uint64_t size = kGroup; group.second - group.first < pages_.size(); size *= kGroup) {
    uint64_t first = page - page % size;
    uint64_t limit = std::min<uint64_t>(first + size, pages_.size());
    if (skip(first, limit, State::kFolded) < limit) break;
    group = {first, limit};
  }
  return group;
}

void LentRegion::lend(uint64_t offset) {
  State& page = pages_[offset / shape_.page_bytes];
  if (page == State::kWhole) return;
  page = State::kLent;
  offset -= offset % kChunkBytes;
  queues_[queue_at(shape_, offset)].fill(file_.vmm_address + offset, whole_.get() + offset,
                                         kChunkBytes);
}

void LentRegion::wake(uint64_t offset, uint64_t bytes) const {
  for_each_stripe(shape_, offset, bytes, [&](uint64_t at, uint64_t count) {
    queues_[queue_at(shape_, at)].wake(file_.vmm_address + at, count);
  });
}

}  // namespace pageferry::vmm

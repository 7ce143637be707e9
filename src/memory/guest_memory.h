#pragma once

#include <bitset>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "base/limits.h"
#include "memory/guarded_mapping.h"
#include "memory/layout.h"
#include "memory/puncher.h"
#include "memory/region_file.h"
#include "os/descriptor.h"

namespace pageferry {

inline constexpr uint64_t kTransparentPageBytes = 2 * kMiB;
// For the speed of transparent huge pages, a VM may grow by this fraction of what it holds.
inline constexpr uint64_t kGrowthDivisor = 32;

// The agent's own mapping of a VM's memory. Touching it never traps and is never tracked, and it is
// left out of core dumps. It outlives the VMM. All methods are thread-safe.
//
// A region of small pages may be thin. Touching a hole in it, even to read, would allocate a page,
// so such a region is read with peek(), and only what is written is allocated.
class GuestMemory {
 public:
  using Regions = std::bitset<kMaxRegions>;

  // Validates and maps the regions, without allocating anything. It copies the descriptors.
  static Result<GuestMemory> map(std::span<const RegionFile> regions);
  // The same in two steps. Between them only the files may be used, and by one thread.
  static Result<GuestMemory> open(std::span<const RegionFile> regions);
  Result<> map_regions();
  // Call this first. Mapping huge pages waits for their file's lock with our address space locked.
  Result<> await_free_locks() const;

  std::span<const RegionShape> shapes() const { return layout_.shapes(); }
  const VmmLayout& layout() const { return layout_; }
  std::span<const RegionFile> files() const { return files_; }

  // A region is contiguous, so the rest of it follows.
  std::byte* at(size_t region, uint64_t offset) const {
    return mappings_[region].bytes().data() + offset;
  }

  bool has_small_pages(size_t region) const { return shapes()[region].page_bytes == kBlockBytes; }

  // It is writable at first, and never again after this.
  void forbid_writes() const;

  // Destination: empties the regions of small pages, and has all memory allocated as the VMM's NUMA
  // policy says from now on.
  Result<> prepare_for_arrival(const Puncher& puncher = {}) const;
  // The second half of that, for an agent that carries on with another's arrival.
  Result<> follow_numa_policy() const;

  // Destination: whether a VM with those holes grows by little if each of its small pages takes the
  // transparent huge page around it.
  bool suits_huge_pages(uint64_t hole_bytes, uint64_t whole_hole_bytes) const;
  // Destination: has small pages allocated one by one from now on, whatever their tmpfs prefers.
  void take_single_blocks() const;

  // Another arriving VM. The kernel calls the small pages free that it has yet to take.
  struct Promise {
    const GuestMemory* memory = nullptr;
    uint64_t hole_bytes = 0;  // These it never takes.

    uint64_t bytes_to_take() const;
  };
  // Destination: fails unless the regions of small pages have room for all but `hole_bytes`, both
  // in their file systems and in `free_bytes` of memory, beside the `others`.  It reserves nothing.
  Result<> check_room(uint64_t hole_bytes, uint64_t free_bytes,
                      std::span<const Promise> others) const;

  // Destination: allocates what is missing, as zeros, and maps all of it for writing. What the
  // extent already holds is kept. The offset is a multiple of 4 KiB. kInvalid means that the
  // file has shrunk.
  Result<> allocate(Extent extent) const;

  // Destination: fills the extents with zeros. Small pages are freed instead, but for
  // those of the regions in `kept_whole`. If they cannot be freed, it overwrites their data and
  // fills no hole. That fails as allocate() does, and some extents then still hold their data.
  Result<> zero(std::span<const Extent> extents, const Puncher& puncher = {},
                const Regions& kept_whole = {}) const;

  // Maps the extent for reading, so that sending it takes no page faults. That allocates its holes.
  // Once the mapping is no longer intact, it only checks that peek() can stand in.
  Result<> prefault(Extent extent) const;

  // Copies bytes out without mapping them. Unlike a touch, it allocates nothing where the file has
  // a hole, which reads as zeros. kInvalid means that the file has shrunk, and kRefused that the
  // kernel has lost a page, as to a memory error.
  Result<> peek(size_t region, uint64_t offset, std::span<std::byte> into) const;

  // The memory that the region holds now. If it has only a part of its file, that takes time for
  // each small page. The kernel counts huge pages only by the file, so those of a shared file go to
  // the first regions that have room for them.
  uint64_t allocated_bytes(size_t region) const;
  // Whether its file has room for more than this VM's regions, such as another VM's.
  bool shares_its_file(size_t region) const;

  // How much of the regions of small pages is not allocated.
  uint64_t hole_bytes() const;
  // The part of that which lies in aligned ranges of 2 MiB without any data. It may take time for
  // each page.
  uint64_t whole_hole_bytes() const;
  Regions regions_without_holes() const;

  // Frees all memory, for the VMM too. Touching it afterwards allocates it again.
  void discard(const std::atomic<bool>& gives_up) const;
  // Frees only the huge pages that are reserved for files which hold nothing.
  void free_reserves() const;

  // False once a touch has found no memory behind it, as when the VMM has shrunk its file, or a
  // poisoned page. From then on its region reads as zeros and loses writes, so ask after copying
  // and before trusting the copy. A system call that is given such an address fails with EFAULT
  // instead.
  bool intact() const;
  // Destination: how often a broken mapping has been mended. Read it before a copy, and ask with
  // it afterwards, since another thread may have mended the mapping in between.
  uint64_t mends() const { return mending_->count; }
  bool intact_since(uint64_t mends) const { return intact() && mends == this->mends(); }
  // Says why writes since then may have been lost. kInvalid means that a file has shrunk, so that
  // the memory is gone. If the host only had no page to give, this mends the mapping, and the
  // writes can be made again.
  Result<> check_writes(uint64_t mends) const;

 private:
  struct Mending {
    std::mutex mutex;
    std::atomic<uint64_t> count = 0;
    std::atomic<bool> takes_single_blocks = false;  // A new mapping has to be told again.
  };

  GuestMemory() = default;

  Result<> mend() const;
  Result<> overwrite_data(Extent extent) const;
  void note_reserve(size_t region, std::vector<Puncher::Hole>& holes) const;
  // Adds the extent to `holes` unless it is one already.
  void note_hole(Extent extent, std::vector<Puncher::Hole>& holes) const;
  Result<> populate(Extent extent, int advice) const;
  Error explain_shortage(size_t region) const;
  Result<uint64_t> room_for(size_t region, uint64_t needed, std::span<const Promise> others) const;
  uint64_t bytes_in_file_of(size_t region) const;
  uint64_t small_bytes_on(dev_t device) const;

  VmmLayout layout_;
  std::vector<RegionFile> files_;
  std::vector<FileId> ids_;
  std::vector<GuardedMapping> mappings_;
  std::unique_ptr<Mending> mending_ = std::make_unique<Mending>();
};

}  // namespace pageferry

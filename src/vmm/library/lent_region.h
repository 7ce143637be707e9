#pragma once

#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "memory/region_file.h"
#include "memory/userfaultfd.h"

namespace pageferry::vmm {

// A region of huge pages while it is backed by small ones, which the agent lends to the guest.
//
// What a block holds is in its small page if it has one, and otherwise in the file. Every method
// keeps that true, so work may stop between any two calls. All but open() are only for pages that
// the agent has recalled. Threads may work at once, on different pages and trays.
class LentRegion {
 public:
  // Moving a page mostly means waiting for other cores, so several threads get more done.
  static constexpr size_t kTrays = 4;

  // Replaces the region's mapping with an empty one, in which every touch traps. Nothing may touch
  // the region meanwhile. The descriptors outlive the result.
  static Result<std::unique_ptr<LentRegion>> open(const RegionFile& file, RegionShape shape,
                                                  std::span<const Userfaultfd> queues,
                                                  const Fd& pagemap);

  enum class Progress {
    kDone,
    kMore,
    kStuck,  // A small page is pinned for I/O, or the kernel is out of something. Try again later.
  };

  // Takes a short step toward having whole pages mapped there, and wakes their waiters at the end.
  Progress take_back(uint64_t offset, uint64_t bytes, size_t tray_number);

  // Lends the chunk around `offset` again, unless its page has been taken back.
  void lend(uint64_t offset);
  void wake(uint64_t offset, uint64_t bytes) const;

 private:
  struct Unmap {
    size_t bytes;
    void operator()(std::byte* address) const;
  };
  using Mapping = std::unique_ptr<std::byte, Unmap>;

  LentRegion(const RegionFile& file, RegionShape shape, std::span<const Userfaultfd> queues,
             const Fd& pagemap);

  Progress fold(uint64_t offset, uint64_t bytes, size_t tray_number);
  bool map_whole(uint64_t first_page, uint64_t page_limit);
  std::pair<uint64_t, uint64_t> largest_whole_group(uint64_t page) const;

  const RegionFile& file_;
  const RegionShape shape_;
  const std::span<const Userfaultfd> queues_;  // The first also has the trays.
  const Fd& pagemap_;
  Mapping whole_;  // The file, apart from the guest's range.
  Mapping trays_;  // Where small pages are moved to, out of the guest's reach.

  std::mutex mutex_;              // It is held while mappings change.
  std::vector<bool> taken_back_;  // By page.
};

}  // namespace pageferry::vmm

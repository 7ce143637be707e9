#pragma once

#include <atomic>
#include <memory>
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

  // Takes a short step toward having no small pages there, but all that they held in the file.
  Progress fold(uint64_t offset, uint64_t bytes, size_t tray_number);
  // Maps pages that are folded, with all their neighbours that are, and wakes their waiters. Only
  // one thread may do so at a time. It returns false if the kernel refuses for now.
  bool map_whole(uint64_t offset, uint64_t bytes);
  bool is_whole(uint64_t offset, uint64_t bytes) const;

  // Lends the chunk around `offset` again, unless its page is folded.
  void lend(uint64_t offset);
  void wake(uint64_t offset, uint64_t bytes) const;

 private:
  enum class State : uint8_t { kLent, kFolded, kWhole };

  struct Unmap {
    size_t bytes;
    void operator()(std::byte* address) const;
  };
  using Mapping = std::unique_ptr<std::byte, Unmap>;

  LentRegion(const RegionFile& file, RegionShape shape, std::span<const Userfaultfd> queues,
             const Fd& pagemap);

  Result<> keep_out_of_swap() const;
  Progress fold_tray(uint64_t offset, uint64_t bytes, size_t tray_number);
  std::pair<uint64_t, uint64_t> largest_folded_group(uint64_t page) const;
  bool map_over(uint64_t offset, uint64_t bytes) const;

  const RegionFile& file_;
  const RegionShape shape_;
  const std::span<const Userfaultfd> queues_;  // The first also has the trays.
  const Fd& pagemap_;
  Mapping whole_;  // The file, apart from the guest's range.
  Mapping trays_;  // Where small pages are moved to, out of the guest's reach.
  std::vector<std::atomic<State>> pages_;
};

}  // namespace pageferry::vmm

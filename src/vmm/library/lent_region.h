#pragma once

#include <memory>
#include <span>
#include <vector>

#include "memory/linux_abi.h"
#include "memory/region_file.h"
#include "memory/userfaultfd.h"
#include "vmm/library/hole_guard.h"

namespace pageferry::vmm {

// A region of huge pages while it is backed by small ones, which the agent lends to the guest.
//
// What a block holds is in its small page if it has one, and otherwise in the file. Every method
// keeps that true, so work may stop between any two calls. All but open() are only for pages that
// the agent has recalled.
class LentRegion {
 public:
  // Replaces the region's mapping with an empty one, in which every touch traps. Nothing may touch
  // the region meanwhile. The descriptors outlive the result.
  static Result<std::unique_ptr<LentRegion>> open(const RegionFile& file, RegionShape shape,
                                                  std::span<const Userfaultfd> queues,
                                                  const Fd& pagemap);

  // Fails unless a hole in the region would be given to no mapping that names no address. Call it
  // once all regions are open, since each takes up as much room again.
  Result<> check_room_above() const;

  enum class Progress {
    kDone,
    kMore,
    kStuck,  // I/O holds a small page, or the kernel is out of something. Try again later.
  };

  // Takes a short step toward having whole pages mapped there, and wakes their waiters at the end.
  Progress take_back(uint64_t offset, uint64_t bytes);
  uint64_t first_not_whole(uint64_t offset, uint64_t bytes) const;

  // Lends the chunk around `offset` again, unless its page has been taken back.
  void lend(uint64_t offset);
  void wake(uint64_t offset, uint64_t bytes) const;

 private:
  // A page is folded when it has no small pages left, and whole when it has then been mapped.
  enum class State : uint8_t { kLent, kFolded, kWhole };

  struct Unmap {
    size_t bytes;
    void operator()(std::byte* address) const;
  };
  using Mapping = std::unique_ptr<std::byte, Unmap>;

  LentRegion(const RegionFile& file, RegionShape shape, std::span<const Userfaultfd> queues,
             const Fd& pagemap);

  Result<> keep_out_of_swap() const;
  uint64_t skip(uint64_t page, uint64_t limit, State least) const;
  Progress fold(uint64_t page, uint64_t limit);
  bool fold_tray(std::span<const linux_abi::PageRun> runs);
  bool empty_tray();
  uint64_t count_unheld(uint64_t blocks) const;
  void put_back(uint64_t place, uint64_t offset) const;
  bool map_whole(uint64_t first, uint64_t limit);
  std::pair<uint64_t, uint64_t> largest_folded_group(uint64_t page) const;
  bool map_over(uint64_t offset, uint64_t bytes) const;

  const RegionFile& file_;
  const RegionShape shape_;
  const std::span<const Userfaultfd> queues_;  // The first also has the tray.
  const Fd& pagemap_;
  Mapping whole_;  // The file, apart from the guest's range.
  Mapping tray_;   // Where small pages are moved to, out of the guest's reach.
  bool is_tray_empty_ = true;
  std::vector<State> pages_;
  const HoleGuard hole_guard_{file_.vmm_address, shape_.bytes};
};

}  // namespace pageferry::vmm

#pragma once

#include <sys/uio.h>

#include <array>
#include <cstdint>
#include <span>

#include "base/disk_traits.h"
#include "base/mutex.h"

namespace pageferry::qemu {

uint64_t digest_of_sector(std::span<const unsigned char, kSectorBytes> sector);

// A request that changes an image.
struct DiskWrite {
  enum class Kind { kData, kZeros, kUnknown };

  uint64_t offset = 0;
  uint64_t bytes = 0;
  Kind kind = Kind::kUnknown;
  std::span<const iovec> data{};  // For kData.
};

// Learns what a few sectors of an image hold from the writes that pass, and never reads the image.
// It has to hear of every change. Any thread may use it, and only known() allocates.
class SectorWatch {
 public:
  static constexpr size_t kRecent = 8;
  static constexpr size_t kSlices = 32;

  // Forgets everything.
  void clear();
  // Forgets everything, and then watches the recent sectors of `original`, and the first sector
  // that gets data in each slice of the first `bytes`.
  void watch_copy_of(const SectorWatch& original, uint64_t bytes);
  // Watches the first whole sector of that range, in place of the one that was added longest ago.
  void add_recent(uint64_t offset, uint64_t bytes);
  // Watches those sectors, which are known to hold that.
  void assume(const SectorDigests& sectors);

  // Call these around each request, with the same object. A sector stays unknown if its request
  // fails or overlaps another in time, or if the guest changes the data meanwhile.
  void begin(const DiskWrite& write);
  void end(const DiskWrite& write, bool has_succeeded);

  SectorDigests known() const;

 private:
  struct Sector {
    uint64_t offset = 0;
    uint64_t turn = 0;  // When it was added. It is 0 for a slice that has got no data yet.
    uint64_t digest = 0;
    const DiskWrite* writer = nullptr;  // The request under way that `digest` is from.
    bool is_known = false;
  };

  Sector& take_recent(uint64_t offset) PF_REQUIRES(mutex_);
  void move_slices_to_data(const DiskWrite& write) PF_REQUIRES(mutex_);
  std::span<Sector> watched() PF_REQUIRES(mutex_);

  mutable CheckedMutex mutex_;
  std::array<Sector, kRecent + kSlices> sectors_ PF_GUARDED_BY(mutex_);  // The recent ones first.
  uint64_t slice_bytes_ PF_GUARDED_BY(mutex_) = 0;
  uint64_t turns_ PF_GUARDED_BY(mutex_) = 0;
};

}  // namespace pageferry::qemu

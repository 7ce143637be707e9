#pragma once

#include <array>
#include <cstdint>

#include "base/units.h"

namespace pageferry::fleet {

// So many bytes of each page size. An amount that is overcommitted is negative.
class Memory {
 public:
  static constexpr std::array<uint64_t, 3> kPageSizes = {4 * kKiB, 2 * kMiB, kGiB};

  // Sums up Regions or Pools.
  static Memory of(const auto& parts) {
    constexpr uint64_t kMost = uint64_t{1} << 50;  // No report can make a sum overflow.
    Memory memory;
    for (const auto& part : parts) {
      int64_t& bytes = memory.bytes_[index_of(part.page_bytes())];
      bytes = static_cast<int64_t>(std::min(bytes + std::min(part.bytes(), kMost), kMost));
    }
    return memory;
  }

  int64_t on(uint64_t page_bytes) const { return bytes_[index_of(page_bytes)]; }
  uint64_t total() const { return bytes_[0] + bytes_[1] + bytes_[2]; }
  uint64_t largest_page() const { return kPageSizes[bytes_[2] > 0 ? 2 : bytes_[1] > 0 ? 1 : 0]; }
  bool is_scarce() const { return largest_page() == kGiB; }

  bool covers(const Memory& need) const {
    for (size_t i = 0; i < bytes_.size(); ++i) {
      if (need.bytes_[i] > 0 && need.bytes_[i] > bytes_[i]) return false;
    }
    return true;
  }

  void operator+=(const Memory& other) {
    for (size_t i = 0; i < bytes_.size(); ++i) bytes_[i] += other.bytes_[i];
  }
  void operator-=(const Memory& other) {
    for (size_t i = 0; i < bytes_.size(); ++i) bytes_[i] -= other.bytes_[i];
  }

 private:
  static size_t index_of(uint64_t page) { return page >= kGiB ? 2 : page >= 2 * kMiB ? 1 : 0; }

  std::array<int64_t, kPageSizes.size()> bytes_{};
};

}  // namespace pageferry::fleet

#pragma once

#include <linux/userfaultfd.h>
#include <sys/ioctl.h>

#include <cstdint>

// What Linux 6.7 added, and Debian 12's headers lack. The names are our own, so that they do not
// clash with newer headers.
namespace pageferry::linux_abi {

inline constexpr uint64_t kFeatureWpUnpopulated = 1 << 13;
inline constexpr uint64_t kFeatureWpAsync = 1 << 15;

// struct page_region
struct PageRun {
  uint64_t start;
  uint64_t end;
  uint64_t categories;
};

// struct pm_scan_arg
struct ScanRequest {
  uint64_t size = sizeof(ScanRequest);
  uint64_t flags = 0;
  uint64_t start = 0;
  uint64_t end = 0;
  uint64_t walk_end = 0;
  uint64_t vec = 0;
  uint64_t vec_len = 0;
  uint64_t max_pages = 0;
  uint64_t category_inverted = 0;
  uint64_t category_mask = 0;
  uint64_t category_anyof_mask = 0;
  uint64_t return_mask = 0;
};

inline constexpr unsigned long kPagemapScan = _IOWR('f', 16, ScanRequest);

inline constexpr uint64_t kScanProtectMatching = 1 << 0;
inline constexpr uint64_t kScanOnlyIfTracked = 1 << 1;

inline constexpr uint64_t kPageIsTracked = 1 << 0;
inline constexpr uint64_t kPageIsWritten = 1 << 1;
inline constexpr uint64_t kPageIsPresent = 1 << 3;
inline constexpr uint64_t kPageIsSwapped = 1 << 4;

inline constexpr long kCachestat = 451;

// struct cachestat
struct CacheCounts {
  uint64_t cached, dirty, writeback, evicted, recently_evicted;
};

inline constexpr int kDontNeedEvenIfLocked = 24;  // MADV_DONTNEED_LOCKED

// struct uffdio_move, of Linux 6.8
struct MoveRequest {
  uint64_t dst = 0;
  uint64_t src = 0;
  uint64_t len = 0;
  uint64_t mode = 0;
  int64_t move = 0;
};

inline constexpr unsigned long kUffdioMove = _IOWR(UFFDIO, 5, MoveRequest);
inline constexpr uint64_t kMoveWithoutWaking = 1 << 0;

}  // namespace pageferry::linux_abi

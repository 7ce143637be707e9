#pragma once

#include <span>
#include <vector>

#include "base/ids.h"
#include "base/vm_spec.h"

namespace pageferry {

// The blocks of one page: the same mask in each chunk of a range. A huge page fills many chunks,
// and a small page is one block of one.
struct Footprint {
  ChunkRange chunks;
  BlockMask mask = 0;

  bool operator==(const Footprint&) const = default;
  bool overlaps(ChunkIndex chunk, BlockMask blocks) const {
    return chunks.contains(chunk) && (mask & blocks) != 0;
  }
  uint64_t bytes() const { return chunks.size() * bytes_of(mask); }
};

// Numbers the chunks and pages of all of a VM's regions, the same way on both hosts. Each region
// starts on a fresh chunk, and its pages on a fresh multiple of 64. Apart from contains(), methods
// take only what the layout contains, and ranges that lie in one region.
class Layout {
 public:
  // The shapes have passed validate_shapes().
  explicit Layout(std::span<const RegionShape> shapes);

  std::span<const RegionShape> shapes() const { return shapes_; }
  uint64_t bytes() const { return bytes_; }
  ChunkIndex chunk_limit() const { return regions_.back().chunks.limit; }
  PageIndex page_limit() const { return regions_.back().pages.limit; }

  bool has_pages_of(uint64_t page_bytes) const;
  bool has_huge_pages() const { return has_pages_of(2 * kMiB) || has_pages_of(kGiB); }

  bool contains(PageIndex page) const;
  bool contains(ChunkIndex chunk, BlockMask blocks) const;
  bool contains(ChunkRange chunks) const;

  // All blocks, except in the last chunk of a region of small pages.
  BlockMask blocks(ChunkIndex chunk) const;
  Footprint footprint(PageIndex page) const;
  uint64_t page_bytes(ChunkIndex chunk) const { return region_of(chunk).shape.page_bytes; }

  // The pages that lie in `chunks`, wholly or in part.
  PageRange pages(ChunkRange chunks) const;
  // Up to `count` chunks from `first` on, without leaving its region.
  ChunkRange clip(ChunkIndex first, uint64_t count) const;
  // About kWindowChunks of whole pages from `first` on, which starts a page.
  ChunkRange window(ChunkIndex first) const;

  Extent extent(ChunkRange chunks) const;
  Extent extent(PageRange pages) const;
  PageIndex page_at(size_t region, uint64_t offset) const;

  // Calls `visit(chunk, blocks)` for each chunk of an extent of whole blocks.
  void for_each_chunk(Extent extent, auto visit) const {
    uint64_t block = extent.offset / kBlockBytes;
    uint64_t limit = block + extent.bytes / kBlockBytes;
    while (block < limit) {
      uint64_t base = block - block % kChunkBlocks;
      visit(regions_[extent.region].chunks.first + base / kChunkBlocks,
            first_blocks(limit - base) & ~first_blocks(block - base));
      block = base + kChunkBlocks;
    }
  }

 private:
  struct Region {
    size_t number;
    RegionShape shape;
    ChunkRange chunks;
    PageRange pages;
  };

  const Region& region_of(ChunkIndex chunk) const;
  const Region& region_of(PageIndex page) const;

  std::vector<RegionShape> shapes_;
  std::vector<Region> regions_;
  // Where each GiB of chunks begins. Scans look up every chunk, so that must not be a search.
  std::vector<uint16_t> region_at_gib_;
  uint64_t bytes_ = 0;
};

constexpr uint64_t divide_up(uint64_t value, uint64_t by) { return (value + by - 1) / by; }

}  // namespace pageferry

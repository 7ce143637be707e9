#include "base/layout.h"

#include <algorithm>

#include "base/check.h"

namespace pageferry {
namespace {

constexpr uint64_t kChunksInGiB = kGiB / kChunkBytes;

}  // namespace

Layout::Layout(std::span<const RegionShape> shapes) : shapes_(shapes.begin(), shapes.end()) {
  PF_CHECK(validate_shapes(shapes));
  ChunkIndex chunk;
  PageIndex page;
  for (RegionShape shape : shapes) {
    ChunkRange chunks{chunk, chunk + divide_up(shape.bytes, kChunkBytes)};
    PageRange pages{page, page + shape.bytes / shape.page_bytes};
    region_at_gib_.resize(divide_up(chunks.limit.value, kChunksInGiB), regions_.size());
    regions_.push_back({regions_.size(), shape, chunks, pages});
    bytes_ += shape.bytes;
    chunk = chunks.limit;
    page = {divide_up(pages.limit.value, 64) * 64};
  }
}

bool Layout::has_pages_of(uint64_t page_bytes) const {
  return std::ranges::count(shapes_, page_bytes, &RegionShape::page_bytes) > 0;
}

bool Layout::contains(PageIndex page) const {
  auto found =
      std::ranges::partition_point(regions_, [&](auto& r) { return r.pages.limit <= page; });
  return found != regions_.end() && found->pages.contains(page);
}

bool Layout::contains(ChunkIndex chunk, BlockMask mask) const {
  return chunk < chunk_limit() && (mask & ~blocks(chunk)) == 0;
}

bool Layout::contains(ChunkRange chunks) const {
  return chunks.first < chunk_limit() && chunks.first < chunks.limit &&
         chunks.limit <= region_of(chunks.first).chunks.limit;
}

BlockMask Layout::blocks(ChunkIndex chunk) const {
  // A pass asks several times for each chunk, and most VMs have only whole ones.
  if (chunk < chunk_limit() && bytes_ == chunk_limit().value * kChunkBytes) return kAllBlocks;
  return first_blocks(extent(ChunkRange{chunk, chunk + 1}).bytes / kBlockBytes);
}

Footprint Layout::footprint(PageIndex page) const {
  Extent bytes = extent(PageRange{page, page + 1});
  ChunkIndex first = regions_[bytes.region].chunks.first + bytes.offset / kChunkBytes;
  return {{first, first + divide_up(bytes.bytes, kChunkBytes)},
          first_blocks(bytes.bytes / kBlockBytes) << (bytes.offset % kChunkBytes / kBlockBytes)};
}

PageRange Layout::pages(ChunkRange chunks) const {
  Extent bytes = extent(chunks);
  return {page_at(bytes.region, bytes.offset),
          page_at(bytes.region, bytes.offset + bytes.bytes - 1) + 1};
}

ChunkRange Layout::clip(ChunkIndex first, uint64_t count) const {
  return {first, std::min(first + count, region_of(first).chunks.limit)};
}

ChunkRange Layout::window(ChunkIndex first) const {
  return clip(first, std::max(kWindowChunks, region_of(first).shape.page_bytes / kChunkBytes));
}

Extent Layout::extent(ChunkRange chunks) const {
  const Region& region = region_of(chunks.first);
  uint64_t offset = (chunks.first - region.chunks.first) * kChunkBytes;
  return {region.number, offset,
          std::min(chunks.size() * kChunkBytes, region.shape.bytes - offset)};
}

Extent Layout::extent(PageRange pages) const {
  const Region& region = region_of(pages.first);
  return {region.number, (pages.first - region.pages.first) * region.shape.page_bytes,
          pages.size() * region.shape.page_bytes};
}

PageIndex Layout::page_at(size_t region, uint64_t offset) const {
  return regions_[region].pages.first + (offset >> std::countr_zero(shapes_[region].page_bytes));
}

const Layout::Region& Layout::region_of(ChunkIndex chunk) const {
  PF_CHECK(chunk < chunk_limit());
  const Region* region = &regions_[region_at_gib_[chunk.value / kChunksInGiB]];
  while (region->chunks.limit <= chunk) ++region;
  return *region;
}

const Layout::Region& Layout::region_of(PageIndex page) const {
  auto found =
      std::ranges::partition_point(regions_, [&](auto& r) { return r.pages.limit <= page; });
  PF_CHECK(found != regions_.end() && found->pages.contains(page));
  return *found;
}

}  // namespace pageferry

#include "core/block_ledger.h"

#include <algorithm>

namespace pageferry {
namespace {

uint64_t settled_words(const Layout& layout) { return BlockSet::words_for(layout.chunk_limit()); }

uint64_t settled_bytes(const Layout& layout) { return settled_words(layout) * sizeof(uint64_t); }

uint64_t map_bytes(const Layout& layout) { return layout.chunk_limit().value * sizeof(BlockMask); }

uint64_t seal_bytes(const Layout& layout) {
  return divide_up(layout.page_limit().value, 64) * sizeof(uint64_t);
}

uint64_t sent_bytes(const Layout& layout) {
  return divide_up(layout.chunk_limit().value, 64) * sizeof(uint64_t);
}

}  // namespace

// A change to where anything lies needs a new version in handover/ledger.cc.
uint64_t BlockLedger::source_bytes(const Layout& layout) {
  return kHeaderBytes + settled_bytes(layout) + map_bytes(layout) + sent_bytes(layout) +
         layout.chunk_limit().value * kChunkBlocks * sizeof(Fingerprint);
}

uint64_t BlockLedger::destination_bytes(const Layout& layout) {
  return kHeaderBytes + settled_bytes(layout) + map_bytes(layout) + seal_bytes(layout);
}

BlockLedger::BlockLedger(std::span<std::byte> memory, const Layout& layout)
    : memory_(memory),
      layout_(&layout),
      settled_(words(kHeaderBytes, settled_words(layout)), layout.chunk_limit()) {}

bool BlockLedger::is_settled(const Footprint& page) const {
  if (page.chunks.size() == 1) return (page.mask & ~settled_[page.chunks.first]) == 0;
  return settled_.whole_chunks().find(false, page.chunks) == page.chunks.limit;
}

std::span<Fingerprint, kChunkBlocks> BlockLedger::fingerprints(ChunkIndex chunk) const {
  constexpr uint64_t kBytes = kChunkBlocks * sizeof(Fingerprint);
  std::span table = words(fingerprints_offset() + chunk.value * kBytes, kBytes / sizeof(uint64_t));
  return std::span<Fingerprint, kChunkBlocks>(reinterpret_cast<Fingerprint*>(table.data()),
                                              kChunkBlocks);
}

void BlockLedger::forget_destination() {
  std::ranges::fill(words(kHeaderBytes, settled_words(*layout_)), 0);
  std::ranges::fill(words(second_map_offset(), chunk_count()), 0);
}

uint64_t BlockLedger::fingerprints_offset() const {
  return second_map_offset() + chunk_count() * sizeof(BlockMask) + sent_bytes(*layout_);
}

Bitmap<ChunkIndex> BlockLedger::sent() const {
  uint64_t offset = second_map_offset() + map_bytes(*layout_);
  return {words(offset, sent_bytes(*layout_) / sizeof(uint64_t)), layout_->chunk_limit()};
}

Bitmap<PageIndex> BlockLedger::seals() const {
  return {words(seals_offset(), seal_bytes(*layout_) / sizeof(uint64_t)), layout_->page_limit()};
}

BlockMap BlockLedger::lent() const {
  return BlockMap(words(seals_offset() + seal_bytes(*layout_), chunk_count()));
}

uint64_t BlockLedger::second_map_offset() const { return kHeaderBytes + settled_bytes(*layout_); }

std::span<uint64_t> BlockLedger::words(uint64_t offset, uint64_t count) const {
  PF_CHECK(offset + count * sizeof(uint64_t) <= memory_.size());
  return {reinterpret_cast<uint64_t*>(memory_.data() + offset), count};
}

}  // namespace pageferry

#include "core/block_ledger.h"

#include <atomic>

namespace pageferry {
namespace {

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
  return kHeaderBytes + 2 * map_bytes(layout) + sent_bytes(layout) +
         layout.chunk_limit().value * kChunkBlocks * sizeof(Fingerprint);
}

uint64_t BlockLedger::destination_bytes(const Layout& layout) {
  return kHeaderBytes + 2 * map_bytes(layout) + seal_bytes(layout);
}

BlockLedger::BlockLedger(std::span<std::byte> memory, const Layout& layout)
    : memory_(memory), layout_(&layout), settled_(words(kHeaderBytes, chunk_count())) {}

bool BlockLedger::is_settled(const Footprint& page) const {
  for (ChunkIndex chunk = page.chunks.first; chunk < page.chunks.limit; ++chunk) {
    if ((page.mask & ~settled_[chunk]) != 0) return false;
  }
  return true;
}

std::span<Fingerprint, kChunkBlocks> BlockLedger::fingerprints(ChunkIndex chunk) const {
  constexpr uint64_t kBytes = kChunkBlocks * sizeof(Fingerprint);
  std::span table = words(fingerprints_offset() + chunk.value * kBytes, kBytes / sizeof(uint64_t));
  return std::span<Fingerprint, kChunkBlocks>(reinterpret_cast<Fingerprint*>(table.data()),
                                              kChunkBlocks);
}

uint64_t BlockLedger::fingerprints_offset() const {
  return second_map_offset() + chunk_count() * sizeof(BlockMask) + sent_bytes(*layout_);
}

bool BlockLedger::may_have_sent(ChunkIndex chunk) const {
  return (sent_word(chunk) >> chunk.value % 64 & 1) != 0;
}

void BlockLedger::note_sending(ChunkIndex chunk) {
  sent_word(chunk) |= uint64_t{1} << chunk.value % 64;
}

bool BlockLedger::is_sealed(PageIndex page) const {
  return (seal_word(page) >> page.value % 64) & 1;
}

void BlockLedger::seal(PageIndex page) { seal(page, uint64_t{1} << page.value % 64); }

BlockMask BlockLedger::seal(PageIndex first, BlockMask pages) {
  uint64_t& word = seal_word(first);
  BlockMask before = word;
  std::atomic_ref(word).store(before | pages, std::memory_order_release);
  return pages & ~before;
}

BlockMap BlockLedger::lent() const {
  return BlockMap(words(seals_offset() + seal_bytes(*layout_), chunk_count()));
}

uint64_t BlockLedger::second_map_offset() const {
  return kHeaderBytes + chunk_count() * sizeof(BlockMask);
}

std::span<uint64_t> BlockLedger::words(uint64_t offset, uint64_t count) const {
  PF_CHECK(offset + count * sizeof(uint64_t) <= memory_.size());
  return {reinterpret_cast<uint64_t*>(memory_.data() + offset), count};
}

uint64_t& BlockLedger::sent_word(ChunkIndex chunk) const {
  return words(second_map_offset() + (chunk_count() + chunk.value / 64) * sizeof(uint64_t), 1)[0];
}

uint64_t& BlockLedger::seal_word(PageIndex page) const {
  return words(seals_offset() + page.value / 64 * sizeof(uint64_t), 1)[0];
}

}  // namespace pageferry

#pragma once

#include <array>
#include <span>

#include "base/block_set.h"
#include "base/fingerprint.h"
#include "base/layout.h"

namespace pageferry {

// The part of a ledger that speaks of blocks and pages, which is all that transfer sees
// of it. It is a view of memory that outlives the agent, who may be killed between any two stores.
// handover/ledger.h adds who owns the VM.
class BlockLedger {
 public:
  // The maps come after this much, which is left to the derived class.
  static constexpr uint64_t kHeaderBytes = 4 * kKiB;

  const Layout& layout() const { return *layout_; }

  // The blocks that are final at the destination. Nothing is ever written to them again. The source
  // sets a bit only after the destination has.
  const BlockSet& settled() const { return settled_; }
  bool is_settled(const Footprint& page) const;

  // Source: the blocks whose fingerprint describes what the destination holds now.
  BlockMap fingerprinted() const { return BlockMap(words(second_map_offset(), chunk_count())); }
  // Source: the destination holds only zeros of a chunk until some of it has been sent.
  bool may_have_sent(ChunkIndex chunk) const { return sent()[chunk]; }
  void note_sending(ChunkIndex chunk) { sent().set(chunk, true); }
  // Source: the next destination has none of the VM. What may have been sent stays on record.
  void forget_destination();
  std::span<Fingerprint, kChunkBlocks> fingerprints(ChunkIndex chunk) const;
  // Source: nothing from here on is needed once the migration has ended.
  uint64_t fingerprints_offset() const;

  // Destination: the pages whose blocks are all settled. The VMM reads this bitmap too.
  Bitmap<PageIndex> seals() const;
  bool is_sealed(PageIndex page) const { return seals()[page]; }
  uint64_t seals_offset() const { return second_map_offset(); }
  // Destination: the blocks that count against the budget for lending.
  BlockMap lent() const;

 protected:
  // Both include the header.
  static uint64_t source_bytes(const Layout& layout);
  static uint64_t destination_bytes(const Layout& layout);

  BlockLedger(std::span<std::byte> memory, const Layout& layout);

  std::span<std::byte> memory() const { return memory_; }

 private:
  uint64_t chunk_count() const { return layout_->chunk_limit().value; }
  uint64_t second_map_offset() const;
  std::span<uint64_t> words(uint64_t offset, uint64_t count) const;
  Bitmap<ChunkIndex> sent() const;

  std::span<std::byte> memory_;
  const Layout* layout_;
  BlockSet settled_;
};

}  // namespace pageferry

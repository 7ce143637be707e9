#pragma once

#include <bit>
#include <compare>
#include <cstdint>

#include "base/limits.h"

namespace pageferry {

// A number that cannot be mixed up with numbers of another kind.
template <typename Tag>
struct Id {
  uint64_t value = 0;

  auto operator<=>(const Id&) const = default;
  Id operator+(uint64_t steps) const { return {value + steps}; }
  uint64_t operator-(Id other) const { return value - other.value; }
  Id& operator++() { return *this = *this + 1; }
};

// From `first` up to, and without, `limit`.
template <typename I>
struct Range {
  I first;
  I limit;

  bool operator==(const Range&) const = default;
  uint64_t size() const { return limit - first; }
  bool contains(I index) const { return first <= index && index < limit; }
};

template <typename I>
bool overlap(Range<I> a, Range<I> b) {
  return a.first < b.limit && b.first < a.limit;
}

using MigrationId = Id<struct MigrationTag>;
// One attempt of the destination to take in a migration, drawn at random. Zero is "none yet".
using AttemptId = Id<struct AttemptTag>;
// Counts the source agents that have carried a migration. Each fences off those before it.
using Epoch = Id<struct EpochTag>;
// Orders the frames of one epoch over all lanes.
using Sequence = Id<struct SequenceTag>;
// What a manager has told both VMMs of a VM, and no other. Zero is "no manager".
using Ticket = Id<struct TicketTag>;

// A thread of a VMM, as the kernel numbers it there. Zero is "unknown".
using ThreadId = Id<struct ThreadTag>;

using PageIndex = Id<struct PageTag>;
using ChunkIndex = Id<struct ChunkTag>;
using PageRange = Range<PageIndex>;
using ChunkRange = Range<ChunkIndex>;

// Some of the 64 blocks of a chunk.
using BlockMask = uint64_t;
inline constexpr BlockMask kAllBlocks = ~BlockMask{0};

constexpr BlockMask first_blocks(uint64_t count) {
  return count >= kChunkBlocks ? kAllBlocks : (BlockMask{1} << count) - 1;
}
constexpr uint64_t bytes_of(BlockMask blocks) { return std::popcount(blocks) * kBlockBytes; }

struct ChunkBlocks {
  ChunkIndex chunk;
  BlockMask blocks = 0;

  bool operator==(const ChunkBlocks&) const = default;
};

enum class Channel : uint8_t { kUrgent, kBulk };

// One connection of a migration. A lane keeps its id when it is reconnected.
struct LaneId {
  static constexpr size_t kCount = 2 * kMaxLanesPerChannel;

  uint8_t value = 0;

  static constexpr LaneId of(Channel channel, size_t index) {
    return {static_cast<uint8_t>(static_cast<size_t>(channel) * kMaxLanesPerChannel + index)};
  }
  Channel channel() const { return static_cast<Channel>(value / kMaxLanesPerChannel); }
  bool operator==(const LaneId&) const = default;
};

}  // namespace pageferry

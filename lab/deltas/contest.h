#pragma once

#include "base/result.h"
#include "deltas/method.h"

namespace pageferry::deltas {

// Two copies of the same memory, and the blocks in which they differ.
struct Snapshots {
  Snapshots(std::span<const std::byte> old_memory, std::span<const std::byte> new_memory);

  const std::byte* older;
  const std::byte* newer;
  std::vector<size_t> dirty;
};

// Sums over all dirty blocks. Bytes are those on the link, with frames and TLS records.
struct Score {
  uint64_t forward_bytes = 0;
  uint64_t back_bytes = 0;  // If the destination sends the tags.
  uint64_t retries = 0;     // Blocks that failed their check, and were sent again whole.
  Duration tagging{};       // CPU time, at whichever end makes the tags.
  Duration source{};
  Duration destination{};
};

// Has `rival` bring every dirty block up to date. It fails if any comes out wrong.
Result<Score> play(const Rival& rival, const Snapshots& snapshots);

}  // namespace pageferry::deltas

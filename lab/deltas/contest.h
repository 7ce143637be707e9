#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace pageferry::deltas {

// Two copies of the same memory, and the blocks in which they differ.
struct Snapshots {
  Snapshots(std::span<const std::byte> old_memory, std::span<const std::byte> new_memory);

  const std::byte* older;
  const std::byte* newer;
  uint64_t blocks;
  std::vector<uint64_t> dirty;
};

// Compresses the payload of one batch. Both steps return the length of what they wrote.
struct Compressor {
  using Step = std::function<size_t(std::span<const std::byte> from, std::span<std::byte> to)>;

  Step pack;
  Step unpack;
};

Compressor lz4();
Compressor zstd();

// The agent's own Differ and Patcher, with or without patches, and perhaps with a compressor after.
struct Way {
  std::string name;
  bool patches = false;
  Compressor compressor{};
};

// Sums over all dirty blocks. Bytes are those on the link, with frames and TLS records, when the
// source has to ask for tags.
struct Score {
  uint64_t forward_bytes = 0;
  uint64_t back_bytes = 0;
  uint64_t retries = 0;  // Blocks that failed their check, and were sent again whole.
  Duration tagging{};    // CPU time for the tags of the old blocks.
  Duration source{};
  Duration destination{};
};

// Brings every dirty block up to date. It fails if any comes out wrong.
Result<Score> play(const Way& way, const Snapshots& snapshots);

}  // namespace pageferry::deltas

#include "agent/migration/probes.h"

#include <algorithm>
#include <array>
#include <cstring>

namespace pageferry {
namespace {

// Each probe misses the cache and the TLB, so several are fetched at once.
constexpr size_t kFetchedAhead = 16;

Probe digest(const std::byte* bytes) {
  std::array<uint64_t, kProbeBytes / sizeof(uint64_t)> words;
  std::memcpy(words.data(), bytes, kProbeBytes);
  uint64_t sum = 0;
  for (uint64_t word : words) sum = (std::rotl(sum, 29) + word) * 0x9e37'79b9'7f4a'7c15;
  return static_cast<Probe>(sum >> 48);
}

uint64_t probe_offset(ChunkIndex first, Extent chunks, size_t number) {
  uint64_t bytes = std::min(kChunkBytes, chunks.bytes - number * kChunkBytes);
  return chunks.offset + number * kChunkBytes +
         probe_place(first + number, bytes / kProbeBytes) * kProbeBytes;
}

void read_in_place(const GuestMemory& memory, ChunkIndex first, Extent chunks,
                   std::span<Probe> into) {
  auto at = [&](size_t i) { return memory.at(chunks.region, probe_offset(first, chunks, i)); };
  for (size_t i = 0; i < into.size(); ++i) {
    if (i + kFetchedAhead < into.size()) {
      const std::byte* later = at(i + kFetchedAhead);
      __builtin_prefetch(later);
      __builtin_prefetch(later + kProbeBytes - 1);
    }
    into[i] = digest(at(i));
  }
}

void read_from_file(const GuestMemory& memory, ChunkIndex first, Extent chunks,
                    std::span<Probe> into) {
  std::array<std::byte, kProbeBytes> copy;
  for (size_t i = 0; i < into.size(); ++i) {
    bool read = memory.peek(chunks.region, probe_offset(first, chunks, i), copy).has_value();
    into[i] = read ? digest(copy.data()) : 0;
  }
}

}  // namespace

void read_probes(const GuestMemory& memory, const Layout& layout, ChunkIndex first,
                 std::span<Probe> into) {
  while (!into.empty()) {
    ChunkRange range = layout.clip(first, into.size());
    Extent chunks = layout.extent(range);
    const bool in_place = !memory.has_small_pages(chunks.region) && memory.intact();
    if (in_place) read_in_place(memory, first, chunks, into.first(range.size()));
    // A mapping that has broken meanwhile has read as zeros, which would later pass for a change.
    if (!in_place || !memory.intact())
      read_from_file(memory, first, chunks, into.first(range.size()));
    first = range.limit;
    into = into.subspan(range.size());
  }
}

}  // namespace pageferry

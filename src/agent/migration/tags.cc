#include "agent/migration/tags.h"

#include <nmmintrin.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstring>

#include "base/check.h"

namespace pageferry {

// The low half of CRC-32C. Several slices are done at once, to hide the instruction's latency.
[[gnu::target("sse4.2"), gnu::no_sanitize("thread")]] Tags tags_of(const std::byte* block,
                                                                   uint64_t number) {
  constexpr size_t kAtOnce = 8;
  Tags tags;
  for (size_t first = 0; first < kBlockSlices; first += kAtOnce) {
    uint64_t sums[kAtOnce];
    for (uint64_t& sum : sums) sum = _mm_crc32_u64(UINT32_MAX, number);
    for (size_t at = 0; at < kSliceBytes; at += sizeof(uint64_t)) {
#pragma GCC unroll 8
      for (size_t i = 0; i < kAtOnce; ++i) {
        uint64_t word = 0;
        std::memcpy(&word, block + (first + i) * kSliceBytes + at, sizeof word);
        sums[i] = _mm_crc32_u64(sums[i], word);
      }
    }
    for (size_t i = 0; i < kAtOnce; ++i) tags[first + i] = static_cast<uint16_t>(sums[i]);
  }
  return tags;
}

wire::SliceMask slices_to_send(const Tags& held, const Tags& wanted) {
  unsigned differing = 0;
  for (size_t i = 0; i < kBlockSlices; ++i) differing |= (held[i] != wanted[i] ? 1U : 0U) << i;
  // The block is known to have changed, so if no tag has, one is wrong. A single match saves
  // little, and with tags that are of no use it would be wrong in one block of 4,096.
  bool is_doubtful = differing == 0 || std::popcount(differing) == kBlockSlices - 1;
  return is_doubtful ? wire::kAllSlices : differing;
}

TagStore::TagStore(uint64_t vm_blocks, bool keeps) : keeps_(keeps) {
  // Some thousands of answers wait at a time, and seldom meet in a slot. It is prime, for the sake
  // of guests that write at a stride.
  constexpr uint64_t kSlotsForAnswers = 262'139;
  uint64_t slots = keeps ? vm_blocks : std::min(vm_blocks, kSlotsForAnswers);
  void* memory = ::mmap(nullptr, slots * sizeof(Slot), PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  PF_CHECK(memory != MAP_FAILED);
  slots_ = {static_cast<Slot*>(memory), slots};
}

TagStore::~TagStore() { ::munmap(slots_.data(), slots_.size_bytes()); }

Tags TagStore::load(uint64_t number) const {
  Slot& shared = slot(number);
  Slot words;
  for (size_t i = 0; i < words.size(); ++i) {
    words[i] = std::atomic_ref(shared[i]).load(std::memory_order_relaxed);
  }
  return std::bit_cast<Tags>(words);
}

void TagStore::store(uint64_t number, const Tags& tags) {
  Slot& shared = slot(number);
  auto words = std::bit_cast<Slot>(tags);
  for (size_t i = 0; i < words.size(); ++i) {
    std::atomic_ref(shared[i]).store(words[i], std::memory_order_relaxed);
  }
}

}  // namespace pageferry

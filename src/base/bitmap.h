#pragma once

#include <algorithm>
#include <atomic>
#include <bit>
#include <span>
#include <vector>

#include "base/check.h"
#include "base/ids.h"

namespace pageferry {

// One bit for each index, in memory that somebody else owns. Ranges are dealt with a word at a
// time. One thread changes it, and whoever sees a change also sees what that thread wrote before.
template <typename Index>
class Bitmap {
 public:
  static constexpr uint64_t words_for(Index limit) { return (limit.value + kBits - 1) / kBits; }

  Bitmap() = default;
  Bitmap(std::span<uint64_t> words, Index limit) : words_(words.first(words_for(limit))) {}

  bool operator[](Index index) const { return (word(index) >> index.value % kBits & 1) != 0; }
  void set(Index index, bool value) const {
    const uint64_t bit = uint64_t{1} << index.value % kBits;
    store(index, value ? word(index) | bit : word(index) & ~bit);
  }
  void set(Range<Index> range, bool value) const {
    for (Index at = range.first; at < range.limit; at = next_word(at)) {
      uint64_t bits = bits_of({at, range.limit});
      store(at, value ? word(at) | bits : word(at) & ~bits);
    }
  }
  // Sets some of the 64 bits from `first` on, which starts a word. Returns those that were clear.
  uint64_t set_in_word(Index first, uint64_t bits) const {
    uint64_t before = word(first);
    store(first, before | bits);
    return bits & ~before;
  }
  // Clears some of the 64 bits from `first` on, which starts a word. Returns those that were set.
  uint64_t clear_in_word(Index first, uint64_t bits) const {
    uint64_t before = word(first);
    if ((before & bits) != 0) store(first, before & ~bits);
    return before & bits;
  }

  // The first index in `range` whose bit has that value, or else the range's limit.
  Index find(bool value, Range<Index> range) const {
    if (range.first >= range.limit) return range.limit;
    const uint64_t* const last = &word({range.limit.value - 1});
    const uint64_t* at = &word(range.first);
    const uint64_t flip = value ? 0 : ~uint64_t{0};
    uint64_t found = (*at ^ flip) & ~first_blocks(range.first.value % kBits);
    while (found == 0 && at != last) found = *++at ^ flip;
    return std::min(Index{(at - words_.data()) * kBits + std::countr_zero(found)}, range.limit);
  }
  // Calls `visit(run)` for each run of bits in `range` that have that value, in order.
  void for_each_run(bool value, Range<Index> range, auto visit) const {
    while ((range.first = find(value, range)) < range.limit) {
      Index limit = find(!value, {range.first + 1, range.limit});
      visit(Range<Index>{range.first, limit});
      range.first = limit;
    }
  }
  uint64_t count(Range<Index> range) const {
    uint64_t count = 0;
    for (Index at = range.first; at < range.limit; at = next_word(at))
      count += std::popcount(word(at) & bits_of({at, range.limit}));
    return count;
  }

 private:
  static constexpr uint64_t kBits = 64;

  static Index next_word(Index index) { return {(index.value | (kBits - 1)) + 1}; }
  // Those of a range that lie in its first word.
  static uint64_t bits_of(Range<Index> range) {
    return first_blocks(range.size()) << range.first.value % kBits;
  }
  uint64_t& word(Index index) const {
    PF_CHECK(index.value / kBits < words_.size());
    return words_[index.value / kBits];
  }
  void store(Index index, uint64_t bits) const {
    std::atomic_ref(word(index)).store(bits, std::memory_order_release);
  }

  std::span<uint64_t> words_;
};

struct OwnedWords {
  std::vector<uint64_t> words;
};

// A Bitmap or a BlockSet with memory of its own. It begins empty.
template <typename View>
class Owned : private OwnedWords, public View {
 public:
  Owned() = default;
  template <typename Tag>
  explicit Owned(Id<Tag> limit)
      : OwnedWords{std::vector<uint64_t>(View::words_for(limit))}, View(words, limit) {}
  Owned(Owned&&) noexcept = default;
  Owned& operator=(Owned&&) noexcept = default;
};

}  // namespace pageferry

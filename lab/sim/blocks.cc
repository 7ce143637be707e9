#include "sim/blocks.h"

#include <algorithm>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "delta/tags.h"
#include "sim/dice.h"

namespace pageferry::sim {
namespace {

using wire::kSliceWords;
using Words = std::array<uint64_t, wire::kBlockWords>;

enum Change : Content {
  kOneWord = 1,
  kOneSlice = 2,
  kOddRecord = 4,
  kSomeZeros = 8,
  kShiftedRows = 16,
  kSameTag = 32,
  kManySlices = 64,
  kAllNew = 128,
};

Block as_block(const Words& words) { return std::as_bytes(std::span(words)); }
std::string_view as_text(Block block) {
  return {reinterpret_cast<const char*>(block.data()), block.size()};
}

Words noise(uint64_t seed) {
  Words words;
  std::ranges::generate(words, [dice = Dice(seed)]() mutable { return dice.next(); });
  return words;
}

// Changes the first slice, and not its tag. A block's number is mixed into its tags, so this is
// tried on several.
Words with_same_tag(const Words& old) {
  Words changed = old;
  auto keeps_tag = [&](uint64_t number) {
    return tags_of(as_block(changed).data(), number)[0] == tags_of(as_block(old).data(), number)[0];
  };
  do {
    ++changed[0];
  } while (!std::ranges::all_of(std::array{0, 1, 2, 3}, keeps_tag));
  return changed;
}

Words changed_by(Content content, Words words) {
  const Words fresh = noise(~words.back());
  auto rewrite = [&](size_t first, size_t count) {
    std::copy_n(&fresh[first], count, &words[first]);
  };
  if ((content & kOneWord) != 0) rewrite(kSliceWords + 7, 1);
  if ((content & kOneSlice) != 0) rewrite(2 * kSliceWords, kSliceWords);
  if ((content & kOddRecord) != 0) rewrite(3 * kSliceWords + 20, 25);
  if ((content & kSomeZeros) != 0) std::fill_n(&words[5 * kSliceWords + 3], 20, 0);
  if ((content & kManySlices) != 0) rewrite(12 * kSliceWords, 4 * kSliceWords);
  if ((content & kShiftedRows) != 0)
    std::rotate(&words[6 * kSliceWords], &words[6 * kSliceWords + 9], words.end());
  return words;
}

struct Blocks {
  Blocks() {
    for (unsigned base : {0U, unsigned{kAllNew}}) {
      const Words plain = noise(base + 1);
      const Words twin = with_same_tag(plain);
      for (unsigned content = base; content < base + kAllNew; ++content)
        words[content] = changed_by(content, (content & kSameTag) != 0 ? twin : plain);
    }
    words[kZeros] = {};
    words[kGarbage] = noise(kGarbage);
    for (size_t content = 0; content < words.size(); ++content)
      PF_CHECK(contents.emplace(as_text(as_block(words[content])), content).second);
  }

  std::vector<Words> words{kGarbage + 1};  // By content.
  std::unordered_map<std::string_view, Content> contents;
};

const Blocks& blocks() {
  static const Blocks kBlocks;
  return kBlocks;
}

}  // namespace

Block block_of(Content content) { return as_block(blocks().words[content]); }

Content content_of(Block block) {
  auto found = blocks().contents.find(as_text(block));
  return found != blocks().contents.end() ? found->second : kGarbage;
}

}  // namespace pageferry::sim

#include "delta/tags.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "delta/patcher.h"

namespace pageferry {
namespace {

using Block = std::vector<std::byte>;

constexpr FingerprintKey kKey{3, 4};
constexpr uint64_t kNumber = 7;

class MatcherTest : public testing::Test {
 protected:
  Block noise() {
    Block block(kBlockBytes);
    for (std::byte& byte : block) byte = static_cast<std::byte>(random_());
    return block;
  }

  static Block shifted(Block block, size_t bytes) {
    std::ranges::rotate(block, block.end() - bytes);
    return block;
  }

  // It is valid until the next is made.
  wire::Patch patch_for(const Block& old, const Block& wanted) {
    wire::Recipe recipe = matcher_.match(tags_of(old.data(), kNumber),
                                         tags_of(wanted.data(), kNumber), wanted.data(), kNumber);
    encoded_.resize(wire::patch_bytes(recipe));
    wire::put_patch(encoded_, recipe, Fingerprinter(kKey)(wanted.data()), wanted.data());
    std::span<const std::byte> input = encoded_;
    return wire::take_patch(input).value();
  }

  // The bytes of the block that had to be sent.
  size_t send(Block old, const Block& wanted) {
    wire::Patch patch = patch_for(old, wanted);
    EXPECT_TRUE(patcher_.apply(patch, old.data()));
    EXPECT_EQ(old, wanted);
    return patch.bytes.size();
  }

  std::mt19937 random_{1};
  Matcher matcher_;
  const Patcher patcher_{kKey};
  const Block old_ = noise();
  Block encoded_;
};

TEST_F(MatcherTest, AStoreBeginsWithTheTagsOfZeros) {
  std::vector<std::byte> zeros(TagStore::bytes_for(100, 100));
  TagStore store(100, zeros);
  EXPECT_EQ(store.load(kNumber), tags_of(Block(kBlockBytes).data(), kNumber));
  store.store(kNumber, tags_of(old_.data(), kNumber));
  EXPECT_EQ(store.load(kNumber), tags_of(old_.data(), kNumber));
}

TEST_F(MatcherTest, AChangedByteCostsItsSlice) {
  for (size_t at = 0; at < kBlockBytes; at += 37) {
    Block wanted = old_;
    wanted[at] ^= std::byte{1};
    ASSERT_EQ(send(old_, wanted), kSliceBytes) << at;
  }
}

TEST_F(MatcherTest, WordsThatAreZeroAreNotSent) {
  Block wanted = old_;
  std::fill_n(&wanted.at(kSliceBytes + 4), 100, std::byte{0});
  EXPECT_EQ(send(old_, wanted), kSliceBytes - 96);
}

TEST_F(MatcherTest, SlicesAreFoundAgainAtAnyWord) {
  for (size_t shift = 8; shift < kBlockBytes; shift += 8) {
    ASSERT_LE(send(old_, shifted(old_, shift)), 2 * kSliceBytes) << shift;
  }
}

TEST_F(MatcherTest, APatchWithMovesMayBeRepeated) {
  Block wanted = shifted(old_, 200);
  wire::Patch patch = patch_for(old_, wanted);
  ASSERT_NE(patch.moved, 0);
  Block block = wanted;
  EXPECT_TRUE(patcher_.apply(patch, block.data()));
  EXPECT_EQ(block, wanted);
}

TEST_F(MatcherTest, APatchWithMovesLeavesAnotherBaseAlone) {
  Block other = old_;
  other[1000] ^= std::byte{1};
  Block block = other;
  EXPECT_FALSE(patcher_.apply(patch_for(old_, shifted(old_, 200)), block.data()));
  EXPECT_EQ(block, other);
}

TEST_F(MatcherTest, TagsThatAGuestHasMadeToCollideDoNotFoolTheFingerprint) {
  Block wanted = old_;
  for (size_t at : {7, 15, 3000}) wanted[at] ^= std::byte{0x80};
  ASSERT_EQ(tags_of(wanted.data(), kNumber)[0], tags_of(old_.data(), kNumber)[0]);
  Block block = old_;
  EXPECT_FALSE(patcher_.apply(patch_for(old_, wanted), block.data()));
}

TEST_F(MatcherTest, AMoveOutOfTheBlockIsRefused) {
  for (size_t place : {wire::kLastPlace, wire::kLastPlace + 1}) {
    wire::Recipe recipe{.slices = 0, .moved = 1, .places = {static_cast<uint16_t>(place)}};
    Block encoded(wire::patch_bytes(recipe));
    wire::put_patch(encoded, recipe, {}, old_.data());
    std::span<const std::byte> input = encoded;
    EXPECT_EQ(wire::take_patch(input).has_value(), place == wire::kLastPlace);
  }
}

TEST_F(MatcherTest, SearchesThinOutOnNewDataAndComeBackWithMoves) {
  for (int i = 0; i < 10'000; ++i) {
    Block wanted = noise();
    matcher_.match(tags_of(old_.data(), kNumber), tags_of(wanted.data(), kNumber), wanted.data(),
                   kNumber);
  }
  Block wanted = shifted(old_, 8);
  int skipped = 0;
  while (skipped < 100 && patch_for(old_, wanted).moved == 0) ++skipped;
  EXPECT_GT(skipped, 0);
  EXPECT_LT(skipped, 64);
  EXPECT_NE(patch_for(old_, wanted).moved, 0);
}

}  // namespace
}  // namespace pageferry

#include "agent/migration/fingerprinter.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

namespace pageferry {
namespace {

constexpr FingerprintKey kKey{0x0123456789abcdef, 0xfedcba9876543210};

using Block = std::array<std::byte, kBlockBytes>;

Block random_block(uint32_t seed) {
  Block block;
  std::ranges::generate(
      block, [random = std::mt19937(seed)]() mutable { return static_cast<std::byte>(random()); });
  return block;
}

TEST(Fingerprinter, TheFastCodeAgreesWithThePortable) {
  Fingerprinter fast(kKey);
  Fingerprinter portable(kKey, Fingerprinter::Code::kPortable);
  for (uint32_t seed = 0; seed < 100; ++seed) {
    Block block = random_block(seed);
    ASSERT_EQ(fast(block.data()), portable(block.data())) << seed;
  }
}

TEST(Fingerprinter, EveryBitGivesAFingerprintOfItsOwn) {
  Fingerprinter fingerprint(kKey);
  Block block{};
  std::set<Fingerprint> seen{fingerprint(block.data())};
  for (size_t bit = 0; bit < 8 * kBlockBytes; ++bit) {
    block[bit / 8] = std::byte{1} << bit % 8;
    ASSERT_TRUE(seen.insert(fingerprint(block.data())).second) << bit;
    block[bit / 8] = {};
  }
}

TEST(Fingerprinter, TheOrderOfWordsCounts) {
  Fingerprinter fingerprint(kKey);
  Block block = random_block(1);
  std::set<Fingerprint> seen;
  for (size_t turn = 0; turn < kBlockBytes / 4; ++turn) {
    ASSERT_TRUE(seen.insert(fingerprint(block.data())).second) << turn;
    std::ranges::rotate(block, block.begin() + 4);
  }
}

}  // namespace
}  // namespace pageferry

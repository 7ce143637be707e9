#include "base/layout.h"

#include <gmock/gmock.h>

#include "base/block_map.h"

namespace pageferry {
namespace {

using testing::ElementsAre;
using testing::Pair;

// Chunks 0 and 1 hold pages 0 to 69. Chunks 2 to 17 hold pages 128 and 129. Page 192 is the rest.
constexpr RegionShape kShapes[] = {
    {70 * kBlockBytes, kBlockBytes}, {4 * kMiB, 2 * kMiB}, {kGiB, kGiB}};

class LayoutTest : public testing::Test {
 protected:
  Layout layout_{kShapes};
};

TEST_F(LayoutTest, ThePagesBetweenRegionsDoNotExist) {
  for (uint64_t page : {0, 69, 128, 129, 192}) EXPECT_TRUE(layout_.contains(PageIndex{page}));
  for (uint64_t page : {70, 127, 130, 193}) EXPECT_FALSE(layout_.contains(PageIndex{page}));
}

TEST_F(LayoutTest, ARegionOfSmallPagesMayEndInsideAChunk) {
  EXPECT_EQ(layout_.blocks({0}), kAllBlocks);
  EXPECT_EQ(layout_.blocks({1}), 0b111111);
  EXPECT_TRUE(layout_.contains({1}, 0b100000));
  EXPECT_FALSE(layout_.contains({1}, 0b1000000));
  EXPECT_EQ(layout_.extent(ChunkRange{{1}, {2}}), (Extent{0, kChunkBytes, 6 * kBlockBytes}));
}

TEST_F(LayoutTest, ARangeOfChunksLiesInOneRegion) {
  EXPECT_TRUE(layout_.contains(ChunkRange{{2}, {18}}));
  EXPECT_FALSE(layout_.contains(ChunkRange{{1}, {3}}));
  EXPECT_FALSE(layout_.contains(ChunkRange{{2}, {2}}));
  EXPECT_FALSE(layout_.contains(ChunkRange{{UINT64_MAX}, {1}}));
  EXPECT_EQ(layout_.clip({10}, 100), (ChunkRange{{10}, {18}}));
}

TEST_F(LayoutTest, ASmallPageIsOneBlockAndAHugePageManyChunks) {
  Footprint small = layout_.footprint({66});
  EXPECT_EQ(small.chunks, (ChunkRange{{1}, {2}}));
  EXPECT_EQ(small.mask, 0b100);
  Footprint huge = layout_.footprint({129});
  EXPECT_EQ(huge.chunks, (ChunkRange{{10}, {18}}));
  EXPECT_EQ(huge.bytes(), 2 * kMiB);
}

TEST_F(LayoutTest, FindsThePagesOfChunksAndOfAddresses) {
  EXPECT_EQ(layout_.pages({{1}, {2}}), (PageRange{{64}, {70}}));
  EXPECT_EQ(layout_.pages({{9}, {11}}), (PageRange{{128}, {130}}));
  EXPECT_EQ(layout_.page_at(1, 2 * kMiB + 1), PageIndex{129});
}

TEST_F(LayoutTest, AWindowNeverSplitsAPage) {
  EXPECT_EQ(layout_.extent(layout_.window({18})), (Extent{2, 0, kGiB}));
}

TEST_F(LayoutTest, SplitsAnExtentIntoChunks) {
  std::vector<std::pair<uint64_t, BlockMask>> seen;
  layout_.for_each_chunk({1, 63 * kBlockBytes, 67 * kBlockBytes},
                         [&](ChunkIndex chunk, BlockMask m) { seen.emplace_back(chunk.value, m); });
  EXPECT_THAT(seen, ElementsAre(Pair(2, 1ULL << 63), Pair(3, kAllBlocks), Pair(4, 0b11)));
}

TEST(Layout, FindsEveryChunkAndPageAmongTheMostRegions) {
  std::vector<RegionShape> shapes;
  for (uint64_t i = 0; i < kMaxRegions; ++i) {
    shapes.push_back({(i % 5 == 0 ? 512 * (i % 3) + 509 + i % 4 : i) * 2 * kMiB, 2 * kMiB});
  }
  Layout layout(shapes);
  ChunkIndex chunk;
  for (size_t region = 0; region < shapes.size(); ++region) {
    for (uint64_t offset = 0; offset < shapes[region].bytes; offset += kChunkBytes, ++chunk) {
      ASSERT_EQ(layout.extent(ChunkRange{chunk, chunk + 1}), (Extent{region, offset, kChunkBytes}));
      PageIndex page = layout.page_at(region, offset);
      ASSERT_TRUE(layout.contains(page) && layout.footprint(page).chunks.contains(chunk));
    }
    PageIndex next = layout.page_at(region, shapes[region].bytes);
    EXPECT_EQ(layout.contains(next), next.value % 64 == 0 && next < layout.page_limit());
  }
}

TEST(BlockRun, IsTheLowestNeighbouringBlocks) {
  EXPECT_EQ(first_run(0b1101100).mask(), 0b1100);
  EXPECT_EQ(first_run(kAllBlocks).bytes(), kChunkBytes);
}

TEST(Shapes, AreRefusedUnlessWholePagesWithinTheLimits) {
  using Shapes = std::vector<RegionShape>;
  EXPECT_TRUE(validate_shapes(kShapes));
  for (const Shapes& shapes :
       {Shapes{}, Shapes{{0, kGiB}}, Shapes{{kMiB, 0}}, Shapes{{3 * kMiB, 2 * kMiB}},
        Shapes{{kGiB, kGiB}, {-kGiB, kGiB}}, Shapes(kMaxRegions + 1, {kGiB, kGiB})}) {
    EXPECT_FALSE(validate_shapes(shapes)) << describe(shapes);
  }
}

}  // namespace
}  // namespace pageferry

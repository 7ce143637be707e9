#include "vmm/library/dirty_log.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <map>

#include "memory/test_region.h"
#include "os/memfd.h"

namespace pageferry::vmm {
namespace {

// A VM of two calls' worth of memory, whose log is a list of masks.
class DirtyLogTest : public testing::TestWithParam<bool> {
 protected:
  static constexpr ChunkIndex kLimit{2 * kGiB / kChunkBytes};

  DirtyLogTest() {
    must(log_.start(masks_file_));
    if (has_index()) must(log_.keep_index(index_file_));
  }
  ~DirtyLogTest() override {
    for (std::span words : {masks_, index_words_}) ::munmap(words.data(), words.size_bytes());
  }

  static bool has_index() { return GetParam(); }
  static std::span<uint64_t> map(const Fd& file) {
    uint64_t bytes = must(memfd_size(file));
    void* start = ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
    return {static_cast<uint64_t*>(start), bytes / sizeof(uint64_t)};
  }
  static int collect(void* self, size_t, uint64_t offset, uint64_t bytes, uint64_t* bitmap) {
    std::erase_if(static_cast<DirtyLogTest*>(self)->logged_, [&](const auto& entry) {
      uint64_t at = entry.first * kChunkBytes - offset;
      if (at < bytes) bitmap[at / kChunkBytes] = entry.second;
      return at < bytes;
    });
    return 0;
  }
  // What the agent would find, by the index if there is one.
  std::map<uint64_t, BlockMask> shared() const {
    std::map<uint64_t, BlockMask> found;
    for (ChunkIndex chunk; chunk < kLimit; ++chunk) {
      bool is_read =
          has_index() ? index_.find({chunk, chunk + 1}) == chunk : masks_[chunk.value] != 0;
      if (is_read) found[chunk.value] = masks_[chunk.value];
    }
    return found;
  }

  std::map<uint64_t, BlockMask> logged_;
  const Fd masks_file_ = must(create_memfd("masks", kLimit.value * sizeof(BlockMask)));
  const Fd index_file_ = must(create_memfd("index", LogIndex::words_for(kLimit) * 8));
  const std::span<uint64_t> masks_ = map(masks_file_);
  const std::span<uint64_t> index_words_ = map(index_file_);
  const LogIndex index_{index_words_, kLimit};
  const std::array<RegionShape, 1> shapes_{{{2 * kGiB, 2 * kMiB}}};
  DirtyLog log_{{[](void*) { return 0; }, collect, [](void*) {}}, this, shapes_};
};

TEST_P(DirtyLogTest, HandsInEachWrittenChunkAndNoOther) {
  const std::map<uint64_t, BlockMask> written{{0, 1}, {63, 2}, {64, kAllBlocks}, {8191, 4}};
  logged_ = written;
  must(log_.collect({{}, kLimit}));
  EXPECT_EQ(shared(), written);
}

TEST_P(DirtyLogTest, LeavesAChunkWhoseMaskIsFullInTheVmmsLog) {
  logged_ = {{4, 1}, {5, 1}, {6, 1}};
  masks_[5] = kAllBlocks;
  masks_[6] = 2;
  for (uint64_t chunk : {5, 6}) index_.mark({chunk});
  must(log_.collect({{}, kLimit}));
  EXPECT_EQ(logged_, (std::map<uint64_t, BlockMask>{{5, 1}}));
  EXPECT_EQ(shared(), (std::map<uint64_t, BlockMask>{{4, 1}, {5, kAllBlocks}, {6, 3}}));
}

TEST_P(DirtyLogTest, RefusesAnIndexOfTheWrongSizeAndGoesOn) {
  must(log_.start(masks_file_));
  EXPECT_FALSE(log_.keep_index(masks_file_));
  logged_ = {{7, 1}};
  must(log_.collect({{}, kLimit}));
  EXPECT_EQ(masks_[7], 1);
  EXPECT_EQ(index_.find({{}, kLimit}), kLimit) << "the index of the earlier start is gone";
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutIndex, DirtyLogTest, testing::Bool());

}  // namespace
}  // namespace pageferry::vmm

#include "memory/write_tracker.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>
#include <thread>

#include "memory/test_region.h"
#include "os/descriptor.h"

namespace pageferry {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using Pages = std::vector<uint64_t>;

class WriteTrackerTest : public OnEachPageSize {
 protected:
  void SetUp() override {
    OnEachPageSize::SetUp();
    if (!IsSkipped()) track();
  }

  void track() {
    memory_ = region_->map();
    userfaultfd_ = must(duplicate(must(Userfaultfd::create()).fd()));
    restart_agent();
  }

  void restart_agent() {
    Fd pagemap(::open("/proc/self/pagemap", O_RDONLY));
    writes_ = must(WriteTracker::open(userfaultfd_, pagemap, memory_->layout()));
    must(writes_->start());
  }

  void populate() {
    ASSERT_EQ(::madvise(region_->page(0), region_->bytes(), MADV_POPULATE_READ), 0);
  }
  void populate_and_protect() {
    populate();
    ASSERT_THAT(protect(), SizeIs(region_->bytes() / GetParam()));
  }

  Pages scan(auto method, Extent extent) {
    Pages pages;
    must(((*writes_).*method)(extent, [&](Extent run) {
      for (uint64_t at = 0; at < run.bytes; at += GetParam()) {
        pages.push_back((run.offset + at) / GetParam());
      }
    }));
    return pages;
  }
  Extent all() const { return memory_->layout().whole(0); }
  Pages protect() { return scan(&WriteTracker::protect, all()); }
  Pages unwritten() { return scan(&WriteTracker::unwritten, all()); }

  std::optional<GuestMemory> memory_;
  Fd userfaultfd_;
  std::optional<WriteTracker> writes_;
};
INSTANTIATE_TEST_SUITE_P(, WriteTrackerTest, OnEachPageSize::sizes());

TEST_P(WriteTrackerTest, LeavesTheRegistrationOfAnotherUserfaultfdAlone) {
  must(writes_->stop());
  Userfaultfd snapshots = must(Userfaultfd::create());
  must(snapshots.watch(memory_->layout(), Userfaultfd::Watch::kWrites));
  EXPECT_TRUE(writes_->stop());
  EXPECT_FALSE(writes_->start());
}

TEST_P(WriteTrackerTest, ReportsEachWriteOnce) {
  populate_and_protect();
  region_->page(2)[100] = 1;
  region_->page(3)[0] = 1;
  region_->page(7)[GetParam() - 1] = 1;
  region_->read(5);
  EXPECT_THAT(scan(&WriteTracker::protect, region_->pages(3, 3)), ElementsAre(3));
  EXPECT_THAT(protect(), ElementsAre(2, 7));
  EXPECT_THAT(protect(), IsEmpty());
}

TEST_P(WriteTrackerTest, TheLastScanChangesNothing) {
  populate();
  EXPECT_THAT(unwritten(), IsEmpty());
  protect();
  *region_->page(1) = 1;
  EXPECT_THAT(unwritten(), ElementsAre(0, 2, 3, 4, 5, 6, 7));
  EXPECT_THAT(unwritten(), ElementsAre(0, 2, 3, 4, 5, 6, 7));
  EXPECT_THAT(protect(), ElementsAre(1));
}

TEST_P(WriteTrackerTest, SeesWritesByTheKernel) {
  populate_and_protect();
  Fd zeros(::open("/dev/zero", O_RDONLY));
  ASSERT_EQ(::read(zeros.get(), region_->page(4), 8), 8);
  EXPECT_THAT(protect(), ElementsAre(4));
}

TEST_P(WriteTrackerTest, NeverTrustsAHole) {
  EXPECT_THAT(protect(), SizeIs(kPages));
  EXPECT_THAT(protect(), SizeIs(kPages));
  EXPECT_THAT(unwritten(), IsEmpty());
}

TEST_P(WriteTrackerTest, NeverTrustsAPunchedHole) {
  populate_and_protect();
  must(punch_out({region_->file().fd, 2 * GetParam(), GetParam()}));
  EXPECT_THAT(unwritten(), ElementsAre(0, 1, 3, 4, 5, 6, 7));
  EXPECT_THAT(protect(), ElementsAre(2));
}

TEST_P(WriteTrackerTest, RemembersAWriteToAPageThatWasThenDropped) {
  populate_and_protect();
  *region_->page(2) = 1;
  *region_->page(3) = 1;
  ASSERT_EQ(::madvise(region_->page(2), 2 * GetParam(), MADV_DONTNEED), 0);
  region_->read(3);
  EXPECT_THAT(unwritten(), ElementsAre(0, 1, 4, 5, 6, 7));
  EXPECT_THAT(protect(), ElementsAre(2, 3));
}

TEST_P(WriteTrackerTest, ANewAgentKeepsWhatTheKernelKnows) {
  populate_and_protect();
  *region_->page(6) = 1;
  restart_agent();
  EXPECT_THAT(protect(), ElementsAre(6));
}

TEST_P(WriteTrackerTest, StopTakesEverythingOff) {
  populate_and_protect();
  must(writes_->stop());
  must(writes_->stop());
  EXPECT_THAT(writes_->unwritten(all(), [](Extent) { FAIL(); }), FailsWith("not on"));
  EXPECT_THAT(writes_->protect(all(), [](Extent) { FAIL(); }), FailsWith("not on"));
  must(writes_->start());
  EXPECT_THAT(unwritten(), IsEmpty());
}

TEST_P(WriteTrackerTest, TrustsNothingThatTheVmmHasUnmapped) {
  populate_and_protect();
  ASSERT_NE(::mmap(region_->page(0), region_->bytes(), PROT_READ,
                   MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | MAP_POPULATE, -1, 0),
            MAP_FAILED);
  EXPECT_FALSE(writes_->unwritten(all(), [](Extent) { FAIL(); }));
}

// Copies pages as precopy does. Whatever the last scan vouches for must equal its copy.
TEST_P(WriteTrackerTest, LosesNoWriteThatRacesWithAScan) {
  populate();
  auto counter = [&](uint64_t page) {
    return std::atomic_ref(*reinterpret_cast<uint64_t*>(region_->page(page)));
  };
  std::array<uint64_t, kPages> copies{};
  for (int round = 0; round < 200; ++round) {
    std::atomic<bool> done = false;
    std::jthread guest([&] {
      for (uint64_t i = 0; i < 4000; ++i) ++counter(i * kPages / 4000);
      done = true;
    });
    while (!done) {
      for (uint64_t page : protect()) copies[page] = counter(page);
    }
    for (uint64_t page : unwritten()) ASSERT_EQ(copies[page], counter(page).load());
  }
}

using ManyPagesTest = WriteTrackerTest;
INSTANTIATE_TEST_SUITE_P(, ManyPagesTest, testing::Values(4 * kKiB));

TEST_P(ManyPagesTest, ReportsMoreRunsThanOneScanHolds) {
  for (uint64_t runs : {511, 512, 513, 1024, 3000}) {
    region_ = TestRegion::create(GetParam(), 2 * runs);
    track();
    populate_and_protect();
    Pages even, odd;
    for (uint64_t page = 0; page < 2 * runs; ++page) (page % 2 == 0 ? even : odd).push_back(page);
    for (uint64_t page : odd) *region_->page(page) = 1;
    EXPECT_EQ(unwritten(), even);
    EXPECT_EQ(protect(), odd);
  }
}

TEST(WriteTracker, RefusesOtherDescriptors) {
  Fd userfaultfd = must(duplicate(must(Userfaultfd::create()).fd()));
  EXPECT_THAT(WriteTracker::open(userfaultfd, Fd(::open("/proc/self/maps", O_RDONLY)), {}),
              FailsWith("not a pagemap"));
}

}  // namespace
}  // namespace pageferry

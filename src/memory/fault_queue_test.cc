#include "memory/fault_queue.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include "memory/linux_abi.h"
#include "memory/test_region.h"
#include "os/descriptor.h"
#include "os/wait.h"

namespace pageferry {
namespace {

class FaultQueueTest : public OnEachPageSize {
 protected:
  void SetUp() override {
    OnEachPageSize::SetUp();
    if (IsSkipped()) return;
    memory_ = region_->map();
    Userfaultfd userfaultfd = must(Userfaultfd::create());
    must(userfaultfd.watch(memory_->layout(), Userfaultfd::Watch::kAbsentPages));
    vmm_copy_ = must(duplicate(userfaultfd.fd()));
    faults_ = must(FaultQueue::open(vmm_copy_, memory_->layout()));
  }

  void fill() {
    for (uint64_t page = 0; page < kPages; ++page) {
      *memory_->at(0, page * GetParam()) = static_cast<std::byte>(page + 1);
    }
  }

  void await_readable() {
    pollfd readable{.fd = faults_->fd(), .events = POLLIN};
    wait_for({&readable, 1});
  }

  uint64_t next_faulting_page() {
    Fault fault;
    while (must(faults_->read({&fault, 1})) == 0) await_readable();
    return fault.offset / GetParam();
  }

  uint64_t place(uint64_t first, uint64_t count) {
    return must(faults_->place(region_->pages(first, count), region_->file())) / GetParam();
  }

  std::optional<GuestMemory> memory_;
  Fd vmm_copy_;
  std::optional<FaultQueue> faults_;
};
INSTANTIATE_TEST_SUITE_P(, FaultQueueTest, OnEachPageSize::sizes());

TEST_P(FaultQueueTest, ATouchWaitsUntilItsPageIsPlaced) {
  auto hole = region_->read_async(2);
  EXPECT_EQ(next_faulting_page(), 2);
  fill();
  auto filled = region_->read_async(3);
  EXPECT_EQ(next_faulting_page(), 3);
  EXPECT_EQ(place(2, 2), 2);
  EXPECT_EQ(hole.get(), 3);
  EXPECT_EQ(filled.get(), 4);

  auto neighbour = region_->read_async(4);
  EXPECT_EQ(next_faulting_page(), 4);
  EXPECT_EQ(place(4, 1), 1);
}

TEST_P(FaultQueueTest, TrapsTouchesInKernelMode) {
  fill();
  Fd sink(::memfd_create("sink", 0));
  auto written = std::async([&] { return ::syscall(SYS_write, sink.get(), region_->page(1), 1); });
  EXPECT_EQ(next_faulting_page(), 1);
  place(1, 1);
  EXPECT_EQ(written.get(), 1);
}

TEST_P(FaultQueueTest, SkipsPagesThatArePlacedAlready) {
  fill();
  place(0, 1);
  place(3, 2);
  *region_->page(3) = 99;
  EXPECT_EQ(place(0, kPages), kPages - 3);
  EXPECT_EQ(place(0, kPages), 0);
  EXPECT_EQ(region_->read(3), 99);
  EXPECT_EQ(region_->read(7), 8);
}

TEST_P(FaultQueueTest, WakesWhoWaitsForAPageThatIsPlacedAlready) {
  fill();
  auto touch = region_->read_async(1);
  next_faulting_page();
  uffdio_continue silently{
      .range = {memory_->layout().address_of(region_->pages(1, 1)), GetParam()},
      .mode = UFFDIO_CONTINUE_MODE_DONTWAKE};
  ASSERT_EQ(::ioctl(faults_->fd(), UFFDIO_CONTINUE, &silently), 0);
  EXPECT_EQ(place(1, 1), 0);
  EXPECT_EQ(touch.get(), 2);
}

TEST_P(FaultQueueTest, PlacesARunThatSpansSeveralMappings) {
  fill();
  ASSERT_EQ(::madvise(region_->page(3), 2 * GetParam(), MADV_DONTDUMP), 0);
  EXPECT_EQ(place(0, kPages), kPages);
}

TEST_P(FaultQueueTest, PlacesNoHoleAndFillsOnlyASmallOne) {
  Result<uint64_t> placed = faults_->place(region_->pages(0, 1), region_->file());
  if (GetParam() == kBlockBytes) {
    EXPECT_EQ(placed, 0);
    faults_->fill_hole(region_->pages(0, 1));
    EXPECT_EQ(region_->read(0), 0);
    EXPECT_EQ(memory_->allocated_bytes(0), kBlockBytes);
  } else {
    EXPECT_THAT(placed, FailsWith("placing a page"));
  }
}

TEST_P(FaultQueueTest, WakeAllRecoversAFaultThatWasRead) {
  fill();
  auto touch = region_->read_async(5);
  next_faulting_page();
  Fault fault;
  EXPECT_EQ(must(faults_->read({&fault, 1})), 0);
  faults_->wake_all();
  EXPECT_EQ(next_faulting_page(), 5);
  place(5, 1);
}

TEST_P(FaultQueueTest, ReleaseEndsTrappingAndCanBeRepeated) {
  fill();
  auto touch = region_->read_async(5);
  next_faulting_page();
  must(faults_->release());
  EXPECT_EQ(touch.get(), 6);
  EXPECT_EQ(region_->read(0), 1);
  EXPECT_EQ(place(0, kPages), 0);
  must(faults_->release());
}

TEST_P(FaultQueueTest, NeverBlocksThoughTheVmmClearsTheFlag) {
  ASSERT_EQ(::fcntl(vmm_copy_.get(), F_SETFL, 0), 0);
  Fault fault;
  EXPECT_EQ(must(faults_->read({&fault, 1})), 0);
  pollfd idle{.fd = faults_->fd(), .events = POLLIN};
  EXPECT_EQ(::poll(&idle, 1, 0), 0);
}

TEST_P(FaultQueueTest, DropsFaultsOutsideItsRegions) {
  fill();
  VmmLayout first_page;
  first_page.add(region_->file().vmm_address, {GetParam(), GetParam()});
  FaultQueue narrow = must(FaultQueue::open(vmm_copy_, first_page));
  auto touch = region_->read_async(1);
  await_readable();
  Fault fault;
  EXPECT_EQ(must(narrow.read({&fault, 1})), 0);
  place(1, 1);
}

TEST(FaultQueue, RefusesOtherDescriptors) {
  EXPECT_THAT(FaultQueue::open(Fd(::open("/dev/zero", O_RDONLY)), {}), FailsWith("not a userf"));
  // The VMM could still give this one any features.
  Fd unsettled(static_cast<int>(::syscall(SYS_userfaultfd, UFFD_USER_MODE_ONLY)));
  ASSERT_TRUE(unsettled);
  EXPECT_THAT(FaultQueue::open(unsettled, {}), FailsWith("not a userfaultfd"));
}

}  // namespace
}  // namespace pageferry

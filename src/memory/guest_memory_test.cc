#include "memory/guest_memory.h"

#include <fcntl.h>
#include <linux/mempolicy.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <fstream>
#include <thread>

#include "memory/test_region.h"

namespace pageferry {
namespace {

using testing::ElementsAre;

Result<GuestMemory> map(RegionFile file) { return GuestMemory::map({&file, 1}); }

uint64_t allocated_bytes(const TestRegion& region) {
  struct stat file{};
  ::fstat(region.fd(), &file);
  return file.st_blocks * 512;
}

using GuestMemoryTest = OnEachPageSize;
INSTANTIATE_TEST_SUITE_P(, GuestMemoryTest, OnEachPageSize::sizes());

TEST_P(GuestMemoryTest, SharesTheVmmsMemoryFromItsOffsetOn) {
  RegionFile file = region_->file();
  file.offset = GetParam();
  file.bytes = 2 * GetParam();
  GuestMemory memory = must(map(std::move(file)));
  EXPECT_THAT(memory.shapes(), ElementsAre(RegionShape{2 * GetParam(), GetParam()}));
  region_->page(2)[5] = 42;
  EXPECT_EQ(*memory.at(0, GetParam() + 5), std::byte{42});
}

TEST_P(GuestMemoryTest, AllocatesOnlyWhenAskedAndKeepsWhatIsThere) {
  GuestMemory memory = region_->map();
  EXPECT_EQ(allocated_bytes(*region_), 0);
  *region_->page(1) = 7;
  must(memory.allocate(region_->pages(0, 3)));
  must(memory.prefault(region_->pages(0, 3)));
  EXPECT_EQ(allocated_bytes(*region_), 3 * GetParam());
  EXPECT_EQ(region_->read(1), 7);
  memory.discard(false);
  EXPECT_EQ(allocated_bytes(*region_), 0);
}

TEST_P(GuestMemoryTest, PeeksWithoutFillingHoles) {
  RegionFile file = region_->file();
  file.offset = GetParam();
  file.bytes = 3 * GetParam();
  GuestMemory memory = must(map(std::move(file)));
  *region_->page(2) = 7;
  std::array bytes = {std::byte{9}, std::byte{9}};
  must(memory.peek(0, GetParam() - 1, bytes));
  EXPECT_THAT(bytes, ElementsAre(std::byte{0}, std::byte{7}));
  EXPECT_EQ(memory.allocated_bytes(0), GetParam());
  ASSERT_EQ(::ftruncate(region_->fd(), 0), 0);
  EXPECT_THAT(memory.peek(0, 0, bytes), FailsWith("shrunk"));
}

TEST_P(GuestMemoryTest, FollowsTheNumaPolicyOfTheVmmsMapping) {
  const NumaPolicy interleave{MPOL_INTERLEAVE, 1};
  if (!bind_to(std::as_writable_bytes(std::span(region_->page(0), region_->bytes())), interleave)) {
    GTEST_SKIP() << "the kernel has no NUMA";
  }
  RegionFile file = region_->file();
  file.numa = must(numa_policy_at(region_->page(0), GetParam()));
  GuestMemory memory = must(map(std::move(file)));
  auto policy = [&] { return must(numa_policy_at(memory.at(0, 0), 2 * kMiB)); };
  EXPECT_EQ(policy() == interleave, GetParam() == kBlockBytes);
  must(memory.prepare_for_arrival());
  EXPECT_EQ(policy(), interleave);
}

TEST_P(GuestMemoryTest, SurvivesAShrunkFile) {
  GuestMemory memory = region_->map();
  GuestMemory untouched = region_->map();
  ASSERT_EQ(::ftruncate(region_->fd(), static_cast<off_t>(GetParam())), 0);
  EXPECT_THAT(memory.allocate(region_->pages(2, 1)), FailsWith("shrunk"));

  auto write = [&](uint64_t page) { *memory.at(0, page * GetParam()) = std::byte{1}; };
  std::jthread(write, 3).join();
  write(5);
  EXPECT_FALSE(memory.intact());
  EXPECT_TRUE(untouched.intact());
  EXPECT_EQ(memory.check_writes(0).error().kind, Error::Kind::kInvalid);
}

TEST_P(GuestMemoryTest, MemoryWhoseMappingOnceBrokeCanStillBeSent) {
  GuestMemory memory = region_->map();
  ASSERT_EQ(::ftruncate(region_->fd(), 0), 0);
  *memory.at(0, 0) = std::byte{1};
  ASSERT_FALSE(memory.intact());
  EXPECT_THAT(memory.prefault(region_->pages(0, 2)), FailsWith("shrunk"));
  ASSERT_EQ(::ftruncate(region_->fd(), static_cast<off_t>(2 * GetParam())), 0);
  must(memory.prefault(region_->pages(0, 2)));
}

TEST_P(GuestMemoryTest, RefusesLies) {
  auto map_changed = [&](auto change) {
    RegionFile file = region_->file();
    change(file);
    return map(std::move(file));
  };
  uint64_t page = GetParam();
  EXPECT_THAT(map_changed([&](auto& f) { f.bytes += page; }), FailsWith("past the end"));
  EXPECT_THAT(map_changed([&](auto& f) { f.offset = -page; }), FailsWith("past the end"));
  EXPECT_THAT(map_changed([&](auto& f) { f.bytes = 0; }), FailsWith("whole number"));
  EXPECT_THAT(map_changed([&](auto& f) { f.bytes -= page / 2; }), FailsWith("whole number"));
  EXPECT_THAT(map_changed([&](auto& f) { f.vmm_address += page / 2; }), FailsWith("multiples"));
  EXPECT_THAT(map_changed([&](auto& f) { f.vmm_address = -page; }), FailsWith("impossible"));
  for (const char* path : {"/dev/zero", "/proc/self/maps"}) {
    EXPECT_THAT(map_changed([&](auto& f) { f.fd = Fd(::open(path, O_RDONLY)); }),
                FailsWith("tmpfs"));
  }
  EXPECT_THAT(GuestMemory::map({}), FailsWith("regions"));
}

TEST_P(GuestMemoryTest, RefusesRegionsThatOverlap) {
  uint64_t page = GetParam();
  auto map_with_second = [&](uint64_t offset, uint64_t address) {
    std::array files{RegionFile{region_->file().fd, 0, 2 * page, kGiB},
                     RegionFile{region_->file().fd, offset, 2 * page, address}};
    return GuestMemory::map(files);
  };
  EXPECT_TRUE(map_with_second(2 * page, kGiB + 2 * page));
  EXPECT_THAT(map_with_second(page, kGiB + 2 * page), FailsWith("overlap"));
  EXPECT_THAT(map_with_second(2 * page, kGiB - page), FailsWith("overlap"));
}

TEST_P(GuestMemoryTest, StaysOutOfCoreDumps) {
  GuestMemory memory = region_->map();
  std::string start = fmt::format("{:x}-", reinterpret_cast<uintptr_t>(memory.at(0, 0)));
  std::ifstream maps("/proc/self/smaps");
  std::string line;
  while (std::getline(maps, line) && !line.starts_with(start)) continue;
  while (std::getline(maps, line) && !line.starts_with("VmFlags:")) continue;
  EXPECT_THAT(line, testing::HasSubstr(" dd"));
}

// A file system with a quota of none runs short without draining the host's pool.
TEST(GuestMemory, SaysHowManyHugePagesItNeeds) {
  Fd context(::fsopen("hugetlbfs", FSOPEN_CLOEXEC));
  if (!context) GTEST_SKIP() << "hugetlbfs cannot be mounted";
  ::fsconfig(context.get(), FSCONFIG_SET_STRING, "pagesize", "2M", 0);
  ::fsconfig(context.get(), FSCONFIG_SET_STRING, "size", "0", 0);
  ::fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0);
  Fd root(::fsmount(context.get(), FSMOUNT_CLOEXEC, 0));
  Fd file(::openat(root.get(), "guest", O_RDWR | O_CREAT, 0600));
  ASSERT_EQ(::ftruncate(file.get(), 14 * kMiB), 0);

  GuestMemory memory = must(map({std::move(file), 0, 14 * kMiB, kGiB}));
  Result<> allocated = memory.allocate({0, 0, 2 * kMiB});
  EXPECT_THAT(allocated, FailsWith("needs 7 of 2.00 MiB"));
  EXPECT_THAT(allocated, FailsWith("hugepages-2048kB/nr_hugepages"));
}

TEST(GuestMemory, AWriteThatFindsNoRoomCanBeMadeAgain) {
  Fd context(::fsopen("tmpfs", FSOPEN_CLOEXEC));
  if (!context) GTEST_SKIP() << "tmpfs cannot be mounted";
  ::fsconfig(context.get(), FSCONFIG_SET_STRING, "size", "8k", 0);
  ::fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0);
  Fd root(::fsmount(context.get(), FSMOUNT_CLOEXEC, 0));
  Fd filler(::openat(root.get(), "filler", O_RDWR | O_CREAT, 0600));
  Fd file(::openat(root.get(), "guest", O_RDWR | O_CREAT, 0600));
  ASSERT_EQ(::fallocate(filler.get(), 0, 0, kBlockBytes), 0);
  ASSERT_EQ(::ftruncate(file.get(), kMiB), 0);
  GuestMemory memory = must(map({std::move(file), 0, kMiB, kGiB}));
  *memory.at(0, 0) = std::byte{1};

  const uint64_t before = memory.mends();
  *memory.at(0, kBlockBytes) = std::byte{2};
  Result<> lost = memory.check_writes(before);
  EXPECT_THAT(lost, FailsWith("no room"));
  EXPECT_NE(lost.error().kind, Error::Kind::kInvalid);
  // Another thread's write has been lost too, though the mapping is intact again.
  EXPECT_THAT(memory.check_writes(before), FailsWith("no room"));

  ASSERT_EQ(::ftruncate(filler.get(), 0), 0);
  const uint64_t after = memory.mends();
  *memory.at(0, kBlockBytes) = std::byte{2};
  must(memory.check_writes(after));
  std::byte stored{};
  must(memory.peek(0, kBlockBytes, {&stored, 1}));
  EXPECT_EQ(stored, std::byte{2});
  EXPECT_EQ(*memory.at(0, 0), std::byte{1});
}

TEST(GuestMemory, CountsTheHolesThatAreWholeHugePages) {
  auto region = TestRegion::create(kBlockBytes, 6 * 512 + 1);
  GuestMemory memory = region->map();
  EXPECT_EQ(memory.whole_hole_bytes(), 12 * kMiB + kBlockBytes);
  *region->page(0) = *region->page(3 * 512 - 1) = *region->page(6 * 512) = 1;
  EXPECT_EQ(memory.whole_hole_bytes(), 8 * kMiB);
}

TEST(GuestMemoryDeathTest, LeavesOtherBusErrorsFatal) {
  auto region = TestRegion::create(4 * kKiB, 1);
  GuestMemory memory = region->map();
  ASSERT_EQ(::ftruncate(region->fd(), 0), 0);
  EXPECT_DEATH(region->read(0), "");
}

}  // namespace
}  // namespace pageferry

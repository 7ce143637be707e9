#include "memory/test_region.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>

#include <bit>
#include <fstream>

#include "os/descriptor.h"

namespace pageferry {
namespace {

// Other tests and benchmarks share the pools, and all change them under this lock.
Fd lock_pools() {
  Fd lock(::open("/run/lock/pageferry-hugepages.lock", O_RDONLY | O_CREAT | O_CLOEXEC, 0666));
  ::flock(lock.get(), LOCK_EX);
  return lock;
}

// Returns the change that it could make.
int64_t grow_pool(uint64_t page_bytes, int64_t pages) {
  std::string pool = fmt::format("/sys/kernel/mm/hugepages/hugepages-{}kB/", page_bytes / kKiB);
  auto size = [&] {
    int64_t total = 0, surplus = 0;
    std::ifstream(pool + "nr_hugepages") >> total;
    std::ifstream(pool + "surplus_hugepages") >> surplus;
    return total - surplus;
  };
  int64_t before = size();
  std::ofstream(pool + "nr_hugepages") << std::max<int64_t>(before + pages, 0);
  return size() - before;
}

// The start of so many bytes that are not mapped, aligned for any page.
void* find_gap(uint64_t bytes) {
  void* gap = ::mmap(nullptr, bytes + kGiB, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  PF_CHECK(gap != MAP_FAILED && ::munmap(gap, bytes + kGiB) == 0);
  return reinterpret_cast<void*>((reinterpret_cast<uintptr_t>(gap) / kGiB + 1) * kGiB);
}

}  // namespace

std::unique_ptr<TestRegion> TestRegion::create(uint64_t page_bytes, uint64_t pages,
                                               uint64_t room_above) {
  std::unique_ptr<TestRegion> region(new TestRegion);
  region->shape_ = {pages * page_bytes, page_bytes};
  unsigned flags = MFD_CLOEXEC;
  Fd lock;
  if (page_bytes > 4 * kKiB) {
    flags |= MFD_HUGETLB | std::countr_zero(page_bytes) << MAP_HUGE_SHIFT;
    lock = lock_pools();
    region->added_to_pool_ = grow_pool(page_bytes, static_cast<int64_t>(pages));
  }
  region->fd_ = Fd(::memfd_create("test-region", flags));
  if (::ftruncate(region->fd(), static_cast<off_t>(region->bytes())) != 0) return nullptr;
  void* start = ::mmap(room_above > 0 ? find_gap(region->bytes() + room_above) : nullptr,
                       region->bytes(), PROT_READ | PROT_WRITE, MAP_SHARED, region->fd(), 0);
  if (start == MAP_FAILED) return nullptr;
  region->start_ = static_cast<char*>(start);
  return region;
}

TestRegion::~TestRegion() {
  // Nobody may count on the pages between their being freed and their leaving the pool.
  Fd lock = added_to_pool_ > 0 ? lock_pools() : Fd();
  if (start_ != nullptr) ::munmap(start_, bytes());
  fd_ = Fd();
  if (added_to_pool_ > 0) grow_pool(shape_.page_bytes, -added_to_pool_);
}

RegionFile TestRegion::file() const {
  return {must(duplicate(fd())), 0, bytes(), reinterpret_cast<uintptr_t>(start_)};
}

GuestMemory TestRegion::map() const {
  RegionFile only = file();
  return must(GuestMemory::map({&only, 1}));
}

}  // namespace pageferry

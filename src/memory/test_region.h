#pragma once

#include <gmock/gmock.h>

#include <future>
#include <memory>

#include "base/check.h"
#include "base/units.h"
#include "memory/guest_memory.h"

// What the tests of src/memory and src/vmm share.
namespace pageferry {

// The value of a Result that the test cannot go on without.
template <typename T>
T must(Result<T> result) {
  if (!result) ADD_FAILURE() << result.error().message;
  PF_CHECK(result);
  return std::move(result).value();
}

MATCHER_P(FailsWith, text, "") {
  *result_listener << (arg ? "it succeeded" : arg.error().message);
  return !arg && arg.error().message.contains(text);
}

// A memfd, mapped as a VMM would map it. It adds the huge pages that it needs to the host's pool,
// and takes them out again.
class TestRegion {
 public:
  // Null if huge pages cannot be had. At least `room_above` bytes after it are left unmapped.
  static std::unique_ptr<TestRegion> create(uint64_t page_bytes, uint64_t pages,
                                            uint64_t room_above = 0);
  ~TestRegion();

  int fd() const { return fd_.get(); }
  uint64_t bytes() const { return shape_.bytes; }
  char* page(uint64_t index) const { return start_ + index * shape_.page_bytes; }
  Extent pages(uint64_t first, uint64_t count) const {
    return {0, first * shape_.page_bytes, count * shape_.page_bytes};
  }
  RegionFile file() const;
  // The same memory, as an agent maps it.
  GuestMemory map() const;

  // Reads the page's first byte, now or on a thread of its own.
  char read(uint64_t index) const { return *static_cast<volatile char*>(page(index)); }
  std::future<char> read_async(uint64_t index) const {
    return std::async(std::launch::async, [this, index] { return read(index); });
  }

 private:
  TestRegion() = default;

  RegionShape shape_;
  Fd fd_;
  char* start_ = nullptr;
  int64_t added_to_pool_ = 0;
};

// Runs a test on each page size.
class OnEachPageSize : public testing::TestWithParam<uint64_t> {
 public:
  static auto sizes() { return testing::Values(4 * kKiB, 2 * kMiB); }

 protected:
  static constexpr uint64_t kPages = 8;

  void SetUp() override {
    region_ = TestRegion::create(GetParam(), kPages);
    if (!region_) GTEST_SKIP() << "huge pages cannot be had";
  }

  std::unique_ptr<TestRegion> region_;
};

}  // namespace pageferry

#include "vmm/qemu/disks/sector_watch.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

#include "base/units.h"

namespace pageferry::qemu {
namespace {

using Kind = DiskWrite::Kind;

uint64_t digest_of(unsigned char filling) {
  std::array<unsigned char, kSectorBytes> sector{};
  sector.fill(filling);
  return digest_of_sector(sector);
}

// Its data lies in two pieces, which meet within the first sector.
struct Request {
  Request(uint64_t offset, uint64_t bytes, unsigned char filling)
      : data(bytes, filling),
        pieces{{{data.data(), 100}, {data.data() + 100, bytes - 100}}},
        write{offset, bytes, Kind::kData, pieces} {}

  std::vector<unsigned char> data;
  std::array<iovec, 2> pieces;
  DiskWrite write;
};

struct WatchedSectors : testing::Test {
  void begin(const Request& request) {
    watch.add_recent(request.write.offset, request.write.bytes);
    watch.begin(request.write);
  }
  void write(uint64_t offset, uint64_t bytes, unsigned char filling) {
    const Request request(offset, bytes, filling);
    begin(request);
    watch.end(request.write, true);
  }
  static void pass(SectorWatch& on, const DiskWrite& write) {
    on.begin(write);
    on.end(write, true);
  }

  SectorWatch watch;
};

TEST_F(WatchedSectors, AreTheLastOnesWrittenHoweverOftenOneIsRepeated) {
  SectorDigests last;
  for (unsigned char at = 1; at <= 20; ++at) {
    write(at * kMiB, 4 * kKiB, at);
    if (at > 20 - SectorWatch::kRecent) last[at * kMiB] = digest_of(at);
  }
  for (int again = 0; again < 20; ++again) write(20 * kMiB, 4 * kKiB, 20);
  EXPECT_EQ(watch.known(), last);
}

TEST_F(WatchedSectors, FollowEachLaterChange) {
  for (uint64_t offset : {1024, 2048, 3072, 4096}) write(offset, 512, 1);
  write(512, 1024, 2);
  write(2048 + 8, 200, 3);
  pass(watch, {3072, 512, Kind::kZeros});
  pass(watch, {4096, 512, Kind::kUnknown});
  EXPECT_EQ(watch.known(),
            SectorDigests({{512, digest_of(2)}, {1024, digest_of(2)}, {3072, digest_of(0)}}));
}

TEST_F(WatchedSectors, AreUnknownAfterAFailureOrAChangeOfTheBuffer) {
  for (bool has_failed : {false, true}) {
    write(0, 512, 1);
    Request request(0, 512, 2);
    begin(request);
    if (!has_failed) request.data.back() = 3;
    watch.end(request.write, !has_failed);
    EXPECT_TRUE(watch.known().empty());
  }
}

TEST_F(WatchedSectors, AreUnknownAfterOverlappingRequestsInEitherOrder) {
  const Request first(0, 2048, 1), second(1024, 512, 2);
  for (auto order : {std::array{&first, &second}, std::array{&second, &first}}) {
    begin(first);
    begin(second);
    for (const Request* request : order) watch.end(request->write, true);
    EXPECT_FALSE(watch.known().contains(1024));
  }
}

TEST_F(WatchedSectors, OfACopyIncludeEarlierWritesAndTheFirstDataOfEachSlice) {
  write(5 * kMiB + 4096, 512, 1);
  SectorWatch copy;
  copy.watch_copy_of(watch, SectorWatch::kSlices * kMiB);
  EXPECT_TRUE(copy.known().empty());
  Request request(4 * kMiB, 2 * kMiB, 0);
  std::ranges::fill(std::span(request.data).subspan(8192, 4096), 2);
  std::ranges::fill(std::span(request.data).subspan(kMiB, 8192), 3);
  pass(copy, request.write);
  pass(copy, {6 * kMiB, kMiB, Kind::kZeros});
  EXPECT_EQ(copy.known(), SectorDigests({{4 * kMiB + 8192, digest_of(2)},
                                         {5 * kMiB, digest_of(3)},
                                         {5 * kMiB + 4096, digest_of(3)},
                                         {6 * kMiB, digest_of(0)}}));
}

TEST_F(WatchedSectors, StayRightUnderSeveralThreads) {
  auto write_often = [this](uint64_t offset) {
    for (unsigned char round = 1; round <= 200; ++round) write(offset, 512, round);
  };
  {
    std::jthread one(write_often, 0), other(write_often, 512);
  }
  EXPECT_EQ(watch.known(), SectorDigests({{0, digest_of(200)}, {512, digest_of(200)}}));
}

}  // namespace
}  // namespace pageferry::qemu

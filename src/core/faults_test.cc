#include "core/faults.h"

#include "core/testing.h"

namespace pageferry {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using wire::Request;

std::vector<Request> drain(Faults& faults, LaneId lane) {
  std::vector<Request> requests;
  while (std::optional<Request> request = faults.poll(lane)) requests.push_back(*request);
  return requests;
}

TEST(Faults, EveryLaneAsksOnceAndAgainAfterReconnecting) {
  Faults faults;
  faults.add({7}, kStart);
  faults.add({3}, kStart);
  EXPECT_THAT(drain(faults, kUrgentLane), ElementsAre(Request{{7}}, Request{{3}}));
  EXPECT_THAT(drain(faults, kBulkLane), ElementsAre(Request{{7}}, Request{{3}}));
  EXPECT_THAT(drain(faults, kUrgentLane), IsEmpty());

  faults.handle_placed({{7}, {8}}, kStart);
  faults.handle_lane_up(kUrgentLane);
  EXPECT_THAT(drain(faults, kUrgentLane), ElementsAre(Request{{3}}));
}

TEST(Faults, AnotherWaiterIsAnnouncedAndThePageIsTimedFromTheFirst) {
  Faults faults;
  faults.add({7}, kStart);
  drain(faults, kUrgentLane);
  faults.add({7}, kStart + 2ms);
  EXPECT_THAT(drain(faults, kUrgentLane), ElementsAre(Request{{7}, 2}));
  faults.handle_placed({{0}, {8}}, kStart + 3ms);
  EXPECT_EQ(faults.times(), (wire::FaultTimes{1, 3ms, 3ms, 3ms}));
}

TEST(Faults, PagesThatAreWaitedForArePlacedFirstAndOnce) {
  Faults faults;
  for (uint64_t page : {25, 10, 15, 29}) faults.add({page}, kStart);
  std::vector<PageRange> runs = {{{10}, {11}}, {{20}, {30}}};
  faults.put_first(runs);
  EXPECT_EQ(runs, (std::vector<PageRange>{
                      {{25}, {26}}, {{10}, {11}}, {{29}, {30}}, {{20}, {25}}, {{26}, {29}}}));
}

TEST(Faults, AFloodTakesBoundedMemory) {
  Faults faults;
  for (uint64_t page = 0; page <= kMaxRequests; ++page) faults.add({page}, kStart);
  EXPECT_EQ(drain(faults, kUrgentLane).size(), kMaxRequests);
}

}  // namespace
}  // namespace pageferry

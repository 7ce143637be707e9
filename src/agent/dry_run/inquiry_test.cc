#include "agent/dry_run/inquiry.h"

#include <gmock/gmock.h>

#include "agent/host/resources/fake_pool.h"
#include "agent/host/resources/host_facts.h"

namespace pageferry {
namespace {

using Pool = wire::Prospect::Pool;

TEST(Prospect, CountsEachPageSizeApartAndLeavesOutWhatOthersHaveReserved) {
  ScratchDir root;
  fake_pool(root, /*total=*/100, /*free=*/40, /*reserved=*/5);
  Host host({.state_dir = root / "state", .launcher = {.command = {"true"}}}, {}, {}, {}, {}, {},
            {});

  wire::Hello hello{.vm = std::string_view("db"),
                    .shapes = {{30 * kGiB, kGiB}, {kGiB, 2 * kMiB}, {6 * kGiB, kGiB}}};
  wire::Prospect prospect = prospect_for(host, hello, "host-a", root.path()).value();
  EXPECT_TRUE(prospect.launches);
  EXPECT_THAT(prospect.pools,
              testing::ElementsAre(Pool{2 * kMiB, kGiB, 0}, Pool{kGiB, 36 * kGiB, 35 * kGiB}));
}

TEST(RoundTripOfPath, IsTheKernelsIfTheAgentsHaveWaitedForCores) {
  EXPECT_EQ(round_trip_of_path({43ms, 23ms, 50ms, 47ms, 27ms, 11ms}, 400us), 400us);
  EXPECT_EQ(round_trip_of_path({123ms, 103ms, 150ms, 147ms}, 80ms), 80ms);
}

TEST(RoundTripOfPath, ReachesBeyondAProxyIfTheAnswersAgree) {
  EXPECT_EQ(round_trip_of_path({21ms, 20ms, 45ms, 20ms}, 30us), 18ms);
}

TEST(HostFacts, MemoryThatCannotBeCountedIsNotTakenForNone) {
  EXPECT_FALSE(available_small_pages(ScratchDir().path()));
}

}  // namespace
}  // namespace pageferry

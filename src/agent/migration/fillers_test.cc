#include "agent/migration/fillers.h"

#include <gmock/gmock.h>

#include "base/limits.h"

namespace pageferry {
namespace {

constexpr Instant kStart{1s};
constexpr Rate kRate = Rate::gbit(25);

TEST(TailProbe, ProbesEverMoreRarelyWhileBytesStayUnacknowledged) {
  TailProbe probe;
  EXPECT_EQ(probe.next(), kNever);
  probe.handle_sent(kStart);
  std::vector<Duration> times;
  while (probe.next() != kNever) {
    Instant now = probe.next();
    if (probe.poll({.shortest_round_trip = 2ms, .has_unacknowledged = true}, now)) {
      times.push_back(now - kStart);
    }
  }
  EXPECT_THAT(times, testing::ElementsAre(500us, 3500us, 9500us, 21500us, 45500us, 93500us));
  probe.handle_sent(kStart + 1s);
  EXPECT_EQ(probe.next(), kStart + 1s + 3ms);
}

TEST(TailProbe, WaitsBehindUnsentBytesAndEndsWithTheAcknowledgement) {
  TailProbe probe;
  probe.handle_sent(kStart);
  EXPECT_FALSE(probe.poll({.has_unacknowledged = true, .has_unsent = true}, probe.next()));
  EXPECT_TRUE(probe.poll({.has_unacknowledged = true}, probe.next()));
  EXPECT_FALSE(probe.poll({}, probe.next()));
  EXPECT_EQ(probe.next(), kNever);
}

// A lane whose window grows by what it sends, times `growth`.
struct Lane {
  void step() {
    now = std::max(now, warm_up.next());
    uint64_t bytes = warm_up.poll(tcp, now);
    EXPECT_LE(bytes, std::min(tcp.window_bytes, kChunkBytes));
    sent += bytes;
    tcp.window_bytes += bytes * growth;
  }
  void finish() {
    while (warm_up.next() != kNever) step();
  }

  WarmUp warm_up;
  TcpState tcp{.shortest_round_trip = 400us, .window_bytes = 14'480};
  uint64_t growth = 1;
  uint64_t sent = 0;
  Instant now = kStart;
};

TEST(WarmUp, OpensTheWindowToALanesShareOfTheLink) {
  WarmUp::Turns turns;
  Lane lane{{kRate, turns}};
  lane.finish();
  EXPECT_GE(lane.tcp.window_bytes, kRate.bytes_in(400us) / 3);
}

TEST(WarmUp, SendsNothingWhereTheFirstWindowWillDo) {
  WarmUp::Turns turns;
  Lane lane{{Rate::gbit(0.5), turns}};
  lane.finish();
  EXPECT_EQ(lane.sent, 0);
}

TEST(WarmUp, IsBoundedOnALongPathAndWhereTheWindowNeverGrows) {
  WarmUp::Turns turns;
  for (uint64_t growth : {0, 1}) {
    Lane lane{{kRate, turns}, {.shortest_round_trip = 100ms, .window_bytes = 100'000}, growth};
    lane.finish();
    EXPECT_EQ(lane.sent, 2 * kChunkBytes);
  }
}

TEST(WarmUp, ManyLanesTogetherTakeAQuarterOfTheLink) {
  WarmUp::Turns turns;
  std::vector<Lane> lanes(64, {{kRate, turns}});
  auto next = [](const Lane& lane) { return lane.warm_up.next(); };
  uint64_t sent = 0;
  for (Lane* lane; next(*(lane = &*std::ranges::min_element(lanes, {}, next))) != kNever;) {
    uint64_t before = lane->sent;
    lane->step();
    sent += lane->sent - before;
    ASSERT_LE(sent, kRate.bytes_in(lane->now - kStart) / 4 + kChunkBytes);
  }
  for (const Lane& lane : lanes) EXPECT_GE(lane.tcp.window_bytes, kRate.bytes_in(400us) / 3);
}

}  // namespace
}  // namespace pageferry

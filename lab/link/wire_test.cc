#include "link/wire.h"

#include <gmock/gmock.h>

#include <random>

#include "link/lateness.h"

namespace pageferry::link {
namespace {

using enum Channel;
using testing::ElementsAre;
using testing::Pair;

constexpr Rate kByteEachNanosecond = Rate::gbit(8);
constexpr Duration kDelay = 200us;
constexpr Instant kStart{1s};

class WireTest : public testing::Test {
 protected:
  void push(uint32_t number, Channel channel, uint64_t bytes, Duration at) {
    wire_.push({.connection = {0, number}, .channel = channel, .bytes = bytes, .at = kStart + at});
  }

  std::vector<Packet> run_to(Duration at) {
    wire_.advance(kStart + at);
    std::vector<Packet> slices;
    while (auto slice = wire_.pop()) slices.push_back(*slice);
    return slices;
  }

  // When the last byte crosses, less the delay.
  Duration finish() { return run_to(10s).back().at - kStart - kDelay; }

  Meter::Summary summary(Duration from = 0s, Duration to = 10s) {
    return wire_.meter().summarise({{kStart + kDelay + from, kStart + kDelay + to}});
  }

  Wire wire_{kByteEachNanosecond, kDelay};
};

TEST_F(WireTest, APacketCrossesAfterTheDelayAndItsWireTime) {
  push(1, kBulk, 1000, 0s);
  EXPECT_TRUE(run_to(kDelay + 999ns).empty());
  EXPECT_EQ(wire_.next_event(), kStart + kDelay + 1us);
  EXPECT_EQ(run_to(kDelay + 1us).size(), 1);
  EXPECT_EQ(wire_.next_event(), kNever);
}

TEST_F(WireTest, AWorkerIsNotCalledForThePacketsOfOthers) {
  for (uint32_t worker : {0, 1, 0, 2}) {
    wire_.push({.connection = {worker, 0}, .bytes = 10'000, .at = kStart});
  }
  for (Duration at : {Duration(0s), kDelay + 5us}) {
    run_to(at);
    EXPECT_EQ(wire_.next_event_of(0), kStart + kDelay + 10us);
    EXPECT_EQ(wire_.next_event_of(1), kStart + kDelay + 20us);
    EXPECT_EQ(wire_.next_event_of(2), kStart + kDelay + 40us);
    EXPECT_EQ(wire_.next_event_of(3), wire_.next_event() + Wire::kForesight);
  }
  run_to(1s);
  EXPECT_EQ(wire_.next_event_of(0), kNever);
}

TEST_F(WireTest, NoPacketCrossesBeforeItsWorkerIsCalled) {
  std::mt19937 random(1);
  wire_.throttle(Rate::gbit(1), {kStart, kStart + 3ms});
  std::array<Instant, 4> called{};
  for (Duration at = 0s; at < 20ms; at += 1us) {
    uint32_t worker = random() % called.size();
    bool pushes = random() % 40 == 0;
    Instant read = kStart + at - random() % 100 * 1us;
    if (pushes) wire_.push({.connection = {worker, 0}, .bytes = random() % 40'000, .at = read});
    for (const Packet& slice : run_to(at)) ASSERT_GE(slice.at, called[slice.connection.worker]);
    if (pushes || kStart + at >= called[worker]) called[worker] = wire_.next_event_of(worker);
  }
}

TEST_F(WireTest, TheFirstBytesDoNotWaitForTheLast) {
  push(1, kBulk, 1'000'000, 0s);
  EXPECT_EQ(run_to(kDelay + Wire::kSlice).size(), 1);
}

TEST_F(WireTest, ALateCallerLosesNoLinkTime) {
  push(1, kBulk, 1'000'000, 0s);
  run_to(690us);
  push(2, kBulk, 1'000'000, 500us);
  EXPECT_EQ(finish(), 2ms);
}

TEST_F(WireTest, IdleTimeEarnsNoBurst) {
  push(1, kBulk, 1000, 0s);
  push(1, kBulk, 1'000'000, 1s);
  EXPECT_EQ(finish(), 1s + 1ms);
}

TEST_F(WireTest, APacketPushedTooLateDoesNotCrossInThePast) {
  run_to(kDelay + 1ms);
  push(1, kBulk, 1000, 0s);
  EXPECT_EQ(finish(), 1001us);
}

TEST_F(WireTest, APacketIsLateByAsMuchAsItWasPushedAfterItsDelay) {
  run_to(kDelay + 1ms);
  push(1, kBulk, 1000, 1ms);
  push(2, kBulk, 1000, 700us);
  std::vector<Packet> slices = run_to(1s);
  ASSERT_EQ(slices.size(), 2);
  EXPECT_EQ(slices[0].late, 0us);
  EXPECT_EQ(slices[1].late, 300us);

  Errors errors;
  errors.record(slices[1], /*written=*/slices[1].at + 50us);
  EXPECT_EQ(errors.total.p99(), 350us);
  EXPECT_EQ(errors.reading.p99(), 300us);
}

TEST_F(WireTest, OrderIsByArrivalAloneAndUrgentHasNoPriority) {
  push(3, kUrgent, 100, 2ns);
  push(1, kBulk, 100, 0ns);
  push(2, kBulk, 100, 1ns);
  push(4, kControl, 100, 2ns);
  std::vector<uint32_t> order;
  for (const Packet& slice : run_to(1s)) order.push_back(slice.connection.number);
  EXPECT_THAT(order, ElementsAre(1, 2, 3, 4));
}

TEST_F(WireTest, AThrottleSlowsWhatIsQueuedAndThenEnds) {
  push(1, kBulk, 3'000'000, 0s);
  wire_.throttle(Rate::gbit(2), {kStart + kDelay + 1010us, kStart + kDelay + 5010us});
  EXPECT_NEAR(finish().count(), 6'000'000, 5);  // 4 ms did the work of one.
  EXPECT_NEAR(summary(0ms, 6ms).busy_share, 1, 1e-4);
  EXPECT_NEAR(summary(2ms, 3ms).bytes, 250'000, 5);
}

TEST_F(WireTest, WithdrawingFreesTheQueueForOthers) {
  push(1, kBulk, 1'000'000, 0s);
  push(2, kBulk, 1000, 1us);
  push(1, kBulk, 7, 100us);
  std::vector<uint64_t> taken;
  for (const Packet& packet : wire_.withdraw({0, 1}, kStart + kDelay + 60us)) {
    taken.push_back(packet.bytes);
  }
  EXPECT_THAT(taken, ElementsAre(950'000, 7));
  EXPECT_EQ(finish(), 61us);
}

TEST_F(WireTest, PushesBackWhileItHoldsOver16MiB) {
  push(1, kBulk, 17 * kMiB, 0s);
  EXPECT_FALSE(wire_.full());
  push(1, kBulk, 4 * kMiB, 0s);
  run_to(4ms);
  EXPECT_TRUE(wire_.full());
  run_to(6ms);
  EXPECT_FALSE(wire_.full());
}

TEST_F(WireTest, BulkAheadIsTheBulkThatIsStillToBeSent) {
  push(1, kBulk, 500'000, 0s);
  push(2, kControl, 9000, 1us);
  push(3, kUrgent, 10, 110us);
  push(1, kBulk, 500'000, 111us);  // Behind it, though in the delay while it joins the queue.
  finish();
  EXPECT_EQ(summary().bulk_ahead_samples, 1);
  EXPECT_NEAR(summary().bulk_ahead_max, 390'000, 1);
}

TEST_F(WireTest, BulkAheadIsSampledOnlyWhenTheQueueHoldsNoUrgentData) {
  push(1, kUrgent, 100'000, 0s);
  push(2, kBulk, 1'000'000, 1us);
  push(1, kUrgent, 10, 2us);
  push(1, kUrgent, 10, 1200us);
  finish();
  EXPECT_EQ(summary().bulk_ahead_samples, 2);
  EXPECT_EQ(summary().bulk_ahead_max, 0);
}

TEST_F(WireTest, BulkAheadCountsJustInsideAWindowAndNotJustOutside) {
  push(1, kBulk, 500'000, 0s);
  push(2, kUrgent, 10, 100us);
  finish();
  EXPECT_EQ(summary(100us, 100us + 1ns).bulk_ahead_samples, 1);
  EXPECT_EQ(summary(0s, 100us).bulk_ahead_samples, 0);
  EXPECT_EQ(summary(100us + 1ns, 1s).bulk_ahead_samples, 0);
}

TEST_F(WireTest, AHeartbeatFromBeforeAWindowDoesNotHideTheBulkAheadOfAFault) {
  push(1, kBulk, 500'000, 0s);
  push(2, kUrgent, 10, 100us);
  push(3, kUrgent, 4096, 200us);
  finish();
  EXPECT_NEAR(summary(200us, 1s).bulk_ahead_max, 400'000, 1);
  EXPECT_EQ(summary(200us + 1ns, 1s).bulk_ahead_samples, 0);
}

// A train of segments of 1000 bytes.
Packet train(Channel channel, uint64_t bytes, Duration at, bool goes_first = false) {
  return {.channel = channel,
          .bytes = bytes,
          .at = kStart + at,
          .segment = 1000,
          .goes_first = goes_first};
}

// The offset and the size of each slice that has been dropped, or else of each that has crossed.
std::vector<std::pair<uint64_t, uint64_t>> drain(Wire& wire, bool dropped) {
  wire.advance(kStart + 1s);
  std::vector<std::pair<uint64_t, uint64_t>> slices;
  while (auto slice = wire.pop()) {
    if (slice->dropped == dropped) slices.emplace_back(slice->offset, slice->bytes);
  }
  return slices;
}

TEST(WireOfPacketsTest, AFullBufferDropsWholeSegmentsFromTheTail) {
  Wire wire(kByteEachNanosecond, kDelay, 10'500);
  wire.push(train(kBulk, 8000, 0s));
  wire.push(train(kBulk, 8200, 0s));
  wire.push(train(kBulk, 3000, 0s));
  wire.push(train(kBulk, 3000, 3us));  // As much has left by now.
  wire.push(train(kUrgent, 11'000, 3us, true));
  EXPECT_THAT(drain(wire, true), ElementsAre(Pair(2000, 6200), Pair(0, 3000), Pair(10'000, 1000)));
}

TEST(WireOfPacketsTest, APacketThatGoesFirstCutsInBetweenTwoSegments) {
  Wire wire(kByteEachNanosecond, kDelay);
  wire.push(train(kTenant, 20'000, 0s));
  wire.push(train(kUrgent, 500, 5us, true));
  wire.advance(kStart + kDelay);
  EXPECT_EQ(wire.next_event(), kStart + kDelay + 5us);
  EXPECT_THAT(drain(wire, false), ElementsAre(Pair(0, 5000), Pair(0, 500), Pair(5000, 15'000)));
}

TEST(WireOfPacketsTest, RepeatsAndTenantsAreNotTheMoversBytes) {
  Wire wire(kByteEachNanosecond, kDelay);
  wire.push(train(kBulk, 20'000, 0s));
  wire.push(train(kTenant, 10'000, 0s));
  wire.advance(kStart + 1s);
  wire.discount(wire.pop().value(), 5000);
  Meter::Summary summary = wire.meter().summarise({{kStart + kDelay, kStart + kDelay + 100us}});
  EXPECT_EQ(summary.bytes, 15'000);
  EXPECT_EQ(summary.tenant_bytes, 10'000);
  EXPECT_NEAR(summary.busy_share, 0.25, 1e-4);
}

TEST(UnshapedWireTest, AddsOnlyTheDelay) {
  Wire wire(kUnshaped, kDelay);
  wire.push({.bytes = kMiB, .at = kStart});
  wire.advance(kStart + kDelay);
  EXPECT_EQ(wire.pop().value().bytes, kMiB);
}

}  // namespace
}  // namespace pageferry::link

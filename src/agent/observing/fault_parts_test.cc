#include "agent/observing/fault_parts.h"

#include <gmock/gmock.h>

#include <thread>

#include "core/testing.h"

namespace pageferry {
namespace {

using enum Activity;
using Fault = v1::SlowFault;
using Parts = std::map<Cause, Duration>;

constexpr ChunkRange kPage{{8}, {16}}, kOtherPage{{16}, {24}};
constexpr uint16_t kOurs = 1, kAnothers = 2;
// A chunk takes 100 us.
constexpr Rate kLink{kChunkBytes * 1e4};

class FaultParts : public testing::Test {
 protected:
  // Threads use the CPU all the time, unless a test says otherwise.
  void at(Duration time, TraceThread thread, TraceEvent event, ChunkRange chunks = {}) {
    event.time = kStart + time;
    event.thread = thread;
    if (event.migration == 0) event.migration = kOurs;
    if (event.activity < kTrapped) event.cpu = 1s + time - stalled_;
    ring_.add(event.with(chunks));
  }
  void sleeps(Duration time, TraceThread thread, Duration at_most = Duration::max()) {
    at(time, thread, {.length = at_most, .activity = kWaiting});
  }
  void sends(Duration time, TraceThread lane, uint64_t frame, ChunkRange chunks,
             bool urgent = true) {
    at(time, lane, {.frame = {frame}, .bytes = kChunkBytes, .activity = kSending, .urgent = urgent},
       chunks);
    sleeps(time + 10us, lane);
  }
  void hears_request(Duration time, Duration unread_for = {}) {
    at(time, kUrgentLane, {.activity = kDeciding});
    at(time, kUrgentLane, {.length = unread_for, .activity = kHeard}, kPage);
  }

  Surroundings around() const { return {read_events(ring_, {}), kOurs, kStart + 1h}; }
  Parts at_source(uint64_t frame, uint64_t page_bytes = 2 * kMiB) {
    Fault heard;
    heard.set_chunk(kPage.first.value);
    heard.set_bytes(page_bytes);
    heard.set_frame(frame);
    heard.set_length_ns(Duration(1s).count());
    heard.set_away_ns(heard.length_ns());
    Duration length = split_at_source(around(), heard, kLink, fault_).value().length();
    return parts_of(length);
  }
  Parts at_destination(Duration length) {
    split_at_destination(around(), {kStart, kStart + length}, kPage, fault_);
    return parts_of(length - Duration(fault_.away_ns()));
  }
  Parts parts_of(Duration whole) const {
    Parts parts;
    for (const Fault::Part& part : fault_.parts())
      whole -= parts[part.cause()] = Duration(part.ns());
    EXPECT_EQ(whole, 0s);
    return parts;
  }

  driver::EventRing ring_{64};
  Duration stalled_{};
  Fault fault_;
};

TEST_F(FaultParts, AFrameWaitsForTheBytesThatAreAheadOfItOnTheLink) {
  sends(-10us, kBulkLane, 1, kOtherPage, false);
  at(-5us, kUrgentLane,
     {.bytes = kChunkBytes, .migration = kAnothers, .activity = kSending, .urgent = true}, kPage);
  hears_request(0us);
  sends(0us, kUrgentLane, 2, {{8}, {9}});
  EXPECT_EQ(at_source(2), (Parts{{Fault::CAUSE_ENCRYPTING, 10us},
                                 {Fault::CAUSE_BEHIND_BULK, 80us},
                                 {Fault::CAUSE_BEHIND_FAULTS, 100us},
                                 {Fault::CAUSE_WIRE, 100us}}));
}

TEST_F(FaultParts, ASmallPageInAFrameOfBulkWaitsForTheRestOfThatFrame) {
  hears_request(0us);
  sends(0us, kBulkLane, 1, {{8}, {9}}, false);
  EXPECT_EQ(at_source(1, kChunkBytes / 4).at(Fault::CAUSE_WIRE), 25us);
  EXPECT_EQ(parts_of(100us).at(Fault::CAUSE_BEHIND_BULK), 75us);
}

TEST_F(FaultParts, ALateRequestForAnotherSmallPageOfTheChunkIsNotTheFaults) {
  constexpr ChunkRange kChunk{{8}, {9}};
  at(-20ms, LaneId{1}, {.bytes = 3 * kBlockBytes, .activity = kHeard}, kChunk);
  at(0us, kUrgentLane, {.bytes = 5 * kBlockBytes, .activity = kHeard}, kChunk);
  sends(0us, kUrgentLane, 1, kChunk);
  Fault heard;
  heard.set_chunk(kChunk.first.value);
  heard.set_block(5);
  heard.set_bytes(kBlockBytes);
  heard.set_frame(1);
  heard.set_length_ns(Duration(1s).count());
  heard.set_away_ns(heard.length_ns());
  EXPECT_EQ(split_at_source(around(), heard, kLink, fault_).value().length(), 100us);
  EXPECT_FALSE(parts_of(100us).contains(Fault::CAUSE_UNEXPLAINED));
}

TEST_F(FaultParts, ALaneThatJoinsLateAccountsForWhatLayUnreadAndHidesNoLock) {
  at(0us, kUrgentLane, {.length = 5ms, .activity = kLocking});
  at(0us, kUrgentLane, {.length = 9ms, .activity = kDown, .reason = WaitReason::kNoLane});
  hears_request(0us, 8ms);
  sends(0us, kUrgentLane, 1, kPage);
  EXPECT_EQ(
      at_source(1),
      (Parts{{Fault::CAUSE_NO_LANE, 3ms}, {Fault::CAUSE_LOCK, 5ms}, {Fault::CAUSE_WIRE, 100us}}));
}

TEST_F(FaultParts, CpuTimeTellsSlowWorkFromAThreadThatDidNotRun) {
  sleeps(-1ms, kUrgentLane);
  hears_request(0us, 300us);
  at(0us, kUrgentLane, {.activity = kComparing, .urgent = true}, kPage);
  stalled_ = 5ms;
  at(7ms, kUrgentLane, {.length = 1ms, .activity = kLocking});
  sends(7ms, kUrgentLane, 1, kPage);
  EXPECT_EQ(at_source(1), (Parts{{Fault::CAUSE_CORE, 5300us},
                                 {Fault::CAUSE_COMPARING, 1ms},
                                 {Fault::CAUSE_LOCK, 1ms},
                                 {Fault::CAUSE_WIRE, 100us}}));
}

TEST_F(FaultParts, AStallBesideTheWorkOnTheLastPieceHeldNothingUp) {
  hears_request(0us);
  at(0us, kUrgentLane, {.activity = kComparing, .urgent = true}, {{8}, {9}});
  at(0us, LaneId{1}, {.activity = kComparing, .urgent = true}, {{9}, {10}});
  stalled_ = 3ms;
  sends(3ms, LaneId{1}, 1, {{9}, {10}});
  stalled_ = 0ms;
  sends(7ms, kUrgentLane, 2, {{8}, {9}});
  EXPECT_EQ(at_source(2), (Parts{{Fault::CAUSE_COMPARING, 6900us}, {Fault::CAUSE_WIRE, 200us}}));
}

TEST_F(FaultParts, TheTimeUntilAChunkGoesAgainIsAResend) {
  hears_request(0us);
  sends(0us, kUrgentLane, 1, {{8}, {9}});
  sends(1ms, kBulkLane, 2, kOtherPage, false);
  sends(3ms, LaneId{1}, 3, {{8}, {9}});
  EXPECT_EQ(at_source(3), (Parts{{Fault::CAUSE_RESEND, 2900us}, {Fault::CAUSE_WIRE, 200us}}));
}

TEST_F(FaultParts, TimeInWhichNobodyWorkedForTheFaultIsUnexplainedThoughBulkFilledTheLink) {
  hears_request(0us);
  sleeps(0us, kUrgentLane);
  sends(0us, kBulkLane, 1, kOtherPage, false);
  sends(60ms, kUrgentLane, 2, kPage);
  EXPECT_EQ(at_source(2), (Parts{{Fault::CAUSE_UNEXPLAINED, 60ms}, {Fault::CAUSE_WIRE, 100us}}));
}

TEST_F(FaultParts, APageThatLayUnreadBehindOtherFramesWaitedForBulk) {
  at(-1ms, kBulkLane, {.activity = kReading});
  at(20us, kUrgentLane, {.activity = kAsked}, kPage);
  at(90ms, kBulkLane, {.length = 90ms, .frame = {6}, .activity = kReceived}, kOtherPage);
  at(90100us, kBulkLane, {.length = 89100us, .frame = {7}, .activity = kReceived}, kPage);
  at(90100us, kBulkLane, {.activity = kPlacing}, kPage);
  EXPECT_EQ(at_destination(90130us), (Parts{{Fault::CAUSE_ASKING, 20us},
                                            {Fault::CAUSE_BEHIND_BULK, 89ms},
                                            {Fault::CAUSE_ENCRYPTING, 100us},
                                            {Fault::CAUSE_PLACING, 30us}}));
  EXPECT_EQ(std::tuple(fault_.away_ns(), fault_.frame(), fault_.came_as_bulk()),
            std::tuple(980'000, 7, true));
}

TEST_F(FaultParts, AFaultWhoseEventsAreGoneIsUnexplained) {
  EXPECT_EQ(at_destination(5ms), (Parts{{Fault::CAUSE_UNEXPLAINED, 5ms}}));
}

TEST(EventRing, KeepsTheLatestAndGivesNoTornEventWhileOthersAdd) {
  driver::EventRing ring(16);
  auto add = [&](uint64_t first) {
    for (uint64_t n = first; n < first + 100'000; ++n)
      ring.add({.time = Instant(Duration(n)), .cpu = Duration(n), .frame = {n}});
  };
  std::jthread writer(add, 1);
  for (int round = 0; round < 20'000; ++round) {
    ring.read_back([](const TraceEvent& event) {
      EXPECT_TRUE(event.time == Instant(event.cpu) && event.cpu == Duration(event.frame.value));
      return true;
    });
  }
  writer.join();
  std::vector<TraceEvent> events = read_events(ring, {});
  ASSERT_EQ(events.size(), 16);
  EXPECT_EQ(events.back().frame, Sequence{100'000});
}

}  // namespace
}  // namespace pageferry

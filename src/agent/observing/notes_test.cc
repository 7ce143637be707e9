#include "agent/observing/notes.h"

#include <gtest/gtest.h>

#include "agent/observing/recorder.h"

#include "os/wait.h"

namespace pageferry {
namespace {

using wire::Stage;

v1::Facts faults(uint64_t count) {
  v1::Facts facts;
  facts.mutable_destination()->set_faults(count);
  return facts;
}

// Returns whether the Status had notes.
bool carry(Notes& from, Notes& to, Stage stage) {
  wire::Frame frame = wire::Status{stage};
  auto held = from.attach_to(frame);
  to.take_from(frame);
  return !std::get<wire::Status>(frame).notes.empty();
}

TEST(Notes, ThatOfTheHandoverCountsThoughALateOneFollowsAtOnce) {
  Instant stopped = now() - 1s;
  Notes ours([&](Stage) { return Edges{stopped}; }), theirs;
  wire::Frame frame = wire::Status{Stage::kHandedOver};
  auto held = ours.attach_to(frame, /*is_first_of_stage=*/true);
  theirs.take_from(frame);
  const Instant latest = now() - 1s;
  v1::Facts late;
  late.set_since_edge_ns(1);
  ours.publish(late);
  carry(ours, theirs, Stage::kHandedOver);
  EXPECT_LE(theirs.peers_edge(), latest);
}

TEST(Notes, TheFirstStatusOfAPauseSaysWhenTheVmStoppedAndNoOlderOneUndoesThat) {
  Instant stopped = now() - 1s;
  Notes ours([&](Stage) { return Edges{stopped}; }), theirs;
  wire::Frame frame = wire::Status{Stage::kPaused};
  auto held = ours.attach_to(frame, /*is_first_of_stage=*/true);
  theirs.take_from(frame);
  Instant latest = now() - 1s;
  ours.publish(faults(1));
  carry(ours, theirs, Stage::kCopying);
  EXPECT_GE(theirs.peers_edge(), stopped);
  EXPECT_LE(theirs.peers_edge(), latest);
}

TEST(Notes, OneLaneCarriesEachAndAllCarryTheLast) {
  Notes ours, theirs;
  ours.publish(faults(1));
  EXPECT_TRUE(carry(ours, theirs, Stage::kHandedOver));
  EXPECT_FALSE(carry(ours, theirs, Stage::kHandedOver));
  EXPECT_EQ(theirs.heard().destination().faults(), 1);
  EXPECT_TRUE(carry(ours, theirs, Stage::kCompleted));
}

TEST(Notes, ASlowLaneDoesNotUndoTheLast) {
  Notes ours, theirs;
  ours.publish(faults(2));
  carry(ours, theirs, Stage::kCompleted);
  ours.publish(faults(1));
  carry(ours, theirs, Stage::kHandedOver);
  EXPECT_EQ(theirs.heard().destination().faults(), 2);
}

TEST(Notes, APeersThreadsAreFewAndPrintableAndItsGarbageIsNothing) {
  v1::Facts facts;
  for (int i = 0; i < 100; ++i) facts.mutable_destination()->add_worst_hit()->set_name("\033\xff");
  Notes ours, theirs;
  ours.publish(facts);
  carry(ours, theirs, Stage::kHandedOver);
  ASSERT_EQ(theirs.heard().destination().worst_hit().size(), Recorder::kWorstHit);
  EXPECT_EQ(theirs.heard().destination().worst_hit(0).name(), "??");

  theirs.take_from(wire::Status{.notes = "\xff\xff"});
  EXPECT_FALSE(theirs.heard().has_destination());
}

}  // namespace
}  // namespace pageferry

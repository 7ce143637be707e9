#include "agent/observing/critical_path.h"

#include <gmock/gmock.h>

#include <random>

#include "agent/observing/steps.h"

namespace pageferry {
namespace {

using testing::ElementsAre;
using v1::Step;

// The destination's clock is this far ahead.
constexpr uint64_t kSkew = 70'000;

void add(StepList& steps, Step::Kind kind, uint64_t from, uint64_t until) {
  Step& step = *steps.Add();
  step.set_kind(kind);
  step.set_from_ns(from);
  step.set_until_ns(until);
}

// A message takes 5 each way. The VM is loaded at 1200, and handed over at `let_go`.
v1::Facts move_with(uint64_t let_go = 1205) {
  v1::Facts facts;
  StepList& source = *facts.mutable_source()->mutable_steps();
  add(source, Step::KIND_PAUSE_COMMAND, 1000, 1100);
  add(source, Step::KIND_PAUSE_QUEUED, 1000, 1010);
  add(source, Step::KIND_VMM_PAUSE, 1010, 1040);
  add(source, Step::KIND_VMM_SAVE, 1040, 1100);
  add(source, Step::KIND_LAST_SCAN, 1100, 1150);
  add(source, Step::KIND_VMM_COLLECT, 1100, 1130);
  add(source, Step::KIND_SENDING_AND_LOADING, 1100, 1205);
  add(source, Step::KIND_HANDOVER, let_go, let_go + 10);
  StepList& destination = *facts.mutable_destination()->mutable_steps();
  add(destination, Step::KIND_LOAD_COMMAND, kSkew + 1120, kSkew + 1200);
  destination[0].set_faults_ns(25);
  add(destination, Step::KIND_VMM_LOAD, kSkew + 1120, kSkew + 1200);
  add(destination, Step::KIND_RESUME_COMMAND, kSkew + let_go + 5, kSkew + let_go + 50);
  add(destination, Step::KIND_VMM_RESUME, kSkew + let_go + 7, kSkew + let_go + 45);
  return facts;
}

std::vector<std::string> told(const v1::Facts& facts) {
  std::vector<std::string> lines;
  v1::CriticalPath path = critical_path(facts);
  for (const Step& step : path.steps()) {
    lines.push_back(fmt::format("{} {}", Step::Kind_Name(step.kind()).substr(5),
                                step.until_ns() - step.from_ns()));
  }
  return lines;
}

TEST(CriticalPath, JoinsTwoClocksAndLeavesOutWhatWasNotWaitedFor) {
  EXPECT_THAT(told(move_with()), ElementsAre("PAUSE_QUEUED 10", "VMM_PAUSE 30", "VMM_SAVE 60",
                                             "SENDING_STATE 20", "VMM_LOAD 55", "LOAD_FAULTS 25",
                                             "HANDOVER 10", "RESUME_COMMAND 2", "VMM_RESUME 38"));
  v1::CriticalPath path = critical_path(move_with());
  EXPECT_EQ(path.destination_offset_ns(), -int64_t{kSkew});
  EXPECT_EQ(path.length_ns(), 250);
  EXPECT_TRUE(path.complete() && path.has_source() && path.has_destination());
}

TEST(CriticalPath, LoadingCostsNothingIfMemoryTookLonger) {
  v1::Facts facts = move_with(1400);
  add(*facts.mutable_source()->mutable_steps(), Step::KIND_TELLING_CLEAN, 1100, 1210);
  add(*facts.mutable_source()->mutable_steps(), Step::KIND_REST_OF_MEMORY, 1100, 1400);
  EXPECT_THAT(told(facts),
              ElementsAre("PAUSE_QUEUED 10", "VMM_PAUSE 30", "VMM_SAVE 60", "VMM_COLLECT 30",
                          "LAST_SCAN 20", "TELLING_CLEAN 60", "REST_OF_MEMORY 190", "HANDOVER 5",
                          "RESUME_COMMAND 2", "VMM_RESUME 38"));
}

TEST(CriticalPath, TimeThatNoStepCoversIsUnexplained) {
  EXPECT_THAT(told(move_with(1400)), testing::Contains("UNEXPLAINED 195"));
}

TEST(CriticalPath, EitherHalfMayBeMissing) {
  v1::Facts source = move_with(), destination = move_with();
  source.clear_destination();
  EXPECT_THAT(told(source), ElementsAre("PAUSE_QUEUED 10", "VMM_PAUSE 30", "VMM_SAVE 60",
                                        "SENDING_AND_LOADING 105", "HANDOVER 10"));
  EXPECT_FALSE(critical_path(source).has_destination());
  destination.clear_source();
  EXPECT_THAT(told(destination),
              ElementsAre("VMM_LOAD 55", "LOAD_FAULTS 25", "WAITING_FOR_SOURCE 10",
                          "RESUME_COMMAND 2", "VMM_RESUME 38"));
  EXPECT_FALSE(critical_path(destination).has_source());
  EXPECT_THAT(told({}), ElementsAre());
}

TEST(CriticalPath, AHalfThatIsTooOldCountsAsMissing) {
  for (bool is_source : {true, false}) {
    v1::Facts old = move_with(), without = move_with();
    auto steps_of = [&](v1::Facts& facts) {
      return is_source ? facts.mutable_source()->mutable_steps()
                       : facts.mutable_destination()->mutable_steps();
    };
    steps_of(without)->Clear();
    steps_of(old)->DeleteSubrange(1, steps_of(old)->size() - 1);
    steps_of(old)->at(0).set_unfinished(true);
    EXPECT_EQ(told(old), told(without));
  }
}

TEST(CriticalPath, WhateverAPeerSaysTheStepsAddUp) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 5000; ++round) {
    v1::Facts facts = move_with();
    for (StepList* steps :
         {facts.mutable_source()->mutable_steps(), facts.mutable_destination()->mutable_steps()}) {
      Step& step = steps->at(static_cast<int>(random() % steps->size()));
      step.set_kind(static_cast<Step::Kind>(random() % 24));
      step.set_from_ns(random() >> random() % 64);
      step.set_until_ns(random() >> random() % 64);
      step.set_faults_ns(random() >> random() % 64);
      step.set_unfinished(random() % 2 == 0);
    }
    v1::CriticalPath path = critical_path(facts);
    uint64_t time = 0;
    for (const Step& step : path.steps()) {
      ASSERT_EQ(step.from_ns(), time);
      ASSERT_GT(step.until_ns(), time);
      time = step.until_ns();
    }
    ASSERT_EQ(time, path.length_ns());
  }
}

TEST(Steps, ARestartedAgentKeepsWhatWasFinishedAndEndsWhatWasNot) {
  constexpr Instant kStart{100s};
  StepList earlier;
  add(earlier, Step::KIND_PAUSE_COMMAND, 10, 20);
  add(earlier, Step::KIND_MANAGER, 30, 40);
  earlier[1].set_unfinished(true);
  Observation seen{.time = kStart + 100ns};
  seen.summary.record.started = kStart;
  for (BlackoutStep step : {BlackoutStep::kPauseCommand, BlackoutStep::kManager}) {
    seen.steps.begin(step, kStart + 50ns);
    seen.steps.end(step, kStart + 60ns);
  }
  StepList steps = list_steps(seen, earlier);
  ASSERT_EQ(steps.size(), 2);
  EXPECT_EQ(steps[0].until_ns(), 20);
  EXPECT_EQ(std::pair(steps[1].from_ns(), steps[1].until_ns()), std::pair(30UL, 60UL));
  EXPECT_FALSE(steps[1].unfinished());
}

}  // namespace
}  // namespace pageferry

#include "fleet/planner/seekers.h"

#include <gtest/gtest.h>

namespace pageferry::fleet {
namespace {

TEST(Seekers, CountOnlyIfMostWitnessesKeepCalling) {
  v1::Intent intent;
  for (const char* host : {"a", "b", "c", "d"}) intent.mutable_witnesses()->add_hosts(host);
  Seekers seekers;
  Instant now;
  auto call_for = [&](Duration time, std::initializer_list<const char*> hosts) {
    for (Instant end = now + time; now < end; now += 1s) {
      for (const char* host : hosts) seekers.note_call(host, "boot", now);
    }
    return seekers.has_most_of(intent, now);
  };
  EXPECT_FALSE(call_for(1min, {"a", "b", "x", "y"}));
  EXPECT_FALSE(call_for(10s, {"a", "b", "c"}));
  EXPECT_TRUE(call_for(10s, {"a", "b", "c"}));
  EXPECT_FALSE(call_for(10s, {"a", "b"}));
  EXPECT_FALSE(call_for(1s, {"a", "b", "c"}));
}

TEST(Seekers, DoNotCountAHostThatCallsOnceAfterEachBoot) {
  Seekers seekers;
  Instant now;
  for (const char* boot : {"first", "second", "third"}) seekers.note_call("a", boot, now += 8s);
  EXPECT_FALSE(seekers.has_any(now));
  for (int call = 0; call < 2; ++call) seekers.note_call("a", "third", now += 8s);
  EXPECT_TRUE(seekers.has_any(now));
}

TEST(Seekers, DoNotCountIfMoreHostsMayAttendTheOtherPlanner) {
  v1::Intent intent;
  for (const char* host : {"a", "b", "c"}) intent.mutable_witnesses()->add_hosts(host);
  for (const char* host : {"a", "b", "c", "d", "e"}) (*intent.mutable_hosts())[host];
  Seekers seekers;
  Instant now;
  for (; now < Instant() + 1min; now += 1s) {
    for (const char* host : {"a", "b", "stranger"}) seekers.note_call(host, "boot", now);
  }
  EXPECT_FALSE(seekers.has_most_of(intent, now));
  intent.add_dead("e");
  EXPECT_TRUE(seekers.has_most_of(intent, now));
  intent.clear_dead();
  (*intent.mutable_marks())["e"].set_cordoned(true);
  EXPECT_TRUE(seekers.has_most_of(intent, now));
}

}  // namespace
}  // namespace pageferry::fleet

#include "wire/reasons.h"

#include <gtest/gtest.h>

namespace pageferry::wire {
namespace {

// These are the released agent's words. It reads them in ours, and we in its.
TEST(Reasons, EachRefusalHasTheWordsOfVersion8) {
  const std::pair<Refusal, std::string_view> released[] = {
      {Refusal::kNoRecord, "its agent has no record of this migration's VMM"},
      {Refusal::kNoRecordYet,
       "its agent has no record of this migration's VMM, but a VMM there has yet to attach again"},
      {Refusal::kJustRestarted,
       "its agent has just restarted, but a VMM there has yet to attach again"},
      {Refusal::kMayHearOfBoot,
       "its own copy has not run, but a VMM there has yet to attach again"},
      {Refusal::kHasRunSince, "db has run on that host since, so this copy is stale; abandon it"}};
  for (auto [refusal, words] : released) {
    EXPECT_EQ(reject_for(refusal, "db"), (Reject{false, words, refusal}));
    EXPECT_EQ(version8::refusal_in(words), refusal);
  }
  EXPECT_EQ(version8::refusal_in("it is just recording that ending"), Refusal::kOther);
}

TEST(Reasons, AndSoHasEachRemark) {
  using version8::remark_in;
  EXPECT_EQ(remark_in("the VM has been started afresh at the source, so this copy is stale"),
            Remark::kHasRunSince);
  EXPECT_EQ(remark_in("the VM has run on this host since, so this copy is stale; it failed"),
            Remark::kHasRunSince);
  EXPECT_EQ(
      remark_in("b: the VM arrived stopped, since its VMM could not start it; see the VMM's log"),
      Remark::kArrivedStopped);
  // That is a source which only quotes its destination.
  EXPECT_EQ(remark_in("b: the VM has run on this host since, so this copy is stale"),
            Remark::kNone);
}

}  // namespace
}  // namespace pageferry::wire

#include "core/precopy/pass_log.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace pageferry {
namespace {

using enum Decision;

PassLog log_of(uint32_t passes, auto decision_after) {
  PassLog log;
  for (uint32_t number = 1; number <= passes; ++number) {
    log.add({.number = number, .count = 1, .length = 1ms, .sent_bytes = 10});
    log.handle_decision(decision_after(number), {});
  }
  return log;
}

void expect_to_account_for(const PassLog& log, uint32_t passes) {
  uint32_t next = 1;
  for (const PassLog::Entry& entry : log.entries()) {
    EXPECT_EQ(entry.number, next);
    EXPECT_EQ(entry.length, entry.count * 1ms);
    EXPECT_EQ(entry.sent_bytes, entry.count * 10);
    next += entry.count;
  }
  EXPECT_EQ(next, passes + 1);
  EXPECT_EQ(log.entries().front().count, 1);
  EXPECT_EQ(log.entries().back().count, 1);
}

TEST(PassLog, SumsUpRunsOfOneDecisionAndKeepsTheExceptionAmongThem) {
  PassLog log = log_of(5000, [](uint32_t pass) { return pass == 2000 ? kLogBroke : kOverCap; });
  expect_to_account_for(log, 5000);
  for (const PassLog::Entry& entry : log.entries())
    EXPECT_EQ(entry.decision, entry.number == 2000 ? kLogBroke : kOverCap);
  EXPECT_EQ(std::ranges::count(log.entries(), kLogBroke, &PassLog::Entry::decision), 1);
}

TEST(PassLog, SaysSoIfItHasToSumUpDifferentDecisions) {
  PassLog log =
      log_of(5000, [](uint32_t pass) { return pass % 2 == 0 ? kShrinking : kGainsLittle; });
  expect_to_account_for(log, 5000);
  for (const PassLog::Entry& entry : log.entries())
    EXPECT_EQ(entry.decision == kVarious, entry.count > 1);
}

}  // namespace
}  // namespace pageferry

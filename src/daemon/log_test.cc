#include "daemon/log.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

namespace pageferry {
namespace {

TEST(Log, WritesOneJsonObjectALineWhateverAStringHolds) {
  log::flush();
  testing::internal::CaptureStderr();
  log::debug("not shown");
  log::warn("odd {}", {{"text", "a\"\n\xff"}, {"count", 3U}, {"real", 0.5}, {"flag", true}});
  log::flush();
  std::string line = testing::internal::GetCapturedStderr();

  EXPECT_EQ(line.find('\n'), line.size() - 1);
  auto object = nlohmann::json::parse(line);
  EXPECT_EQ(object.erase("time"), 1);
  EXPECT_EQ(object, R"({"level": "warn", "event": "odd {}", "text": "a\"\n\ufffd",
                        "count": 3, "real": 0.5, "flag": true})"_json);
}

TEST(LogDeathTest, DoesNotWaitForAStuckStderr) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  auto flood = [] {
    int unread[2];
    if (::pipe(unread) != 0 || ::dup2(unread[1], STDERR_FILENO) < 0) ::_exit(1);
    ::alarm(60);
    for (int i = 0; i < 20'000; ++i) log::info("flood", {{"line", i}});
    log::flush();
    ::_exit(0);
  };
  EXPECT_EXIT(flood(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace pageferry

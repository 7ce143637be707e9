#include "guest/commands.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <future>

#include "guest/testing.h"

namespace pageferry::guest {
namespace {

using nlohmann::json;

std::array<Console::Streams, 2> joined_streams() {
  int fds[2] = {-1, -1};
  socketpair(AF_UNIX, SOCK_STREAM, 0, fds);
  return {{{Fd(dup(fds[0])), Fd(fds[0])}, {Fd(dup(fds[1])), Fd(fds[1])}}};
}

class Commands : public testing::Test {
 protected:
  json next_event() { return json::parse(runner.read_line(EventFd()).value()); }
  json ask(std::string_view command) {
    EXPECT_TRUE(obey(command, machine, tripwires, console));
    return next_event();
  }

  std::array<Console::Streams, 2> streams = joined_streams();
  Console console{std::move(streams[0])};
  Console runner{std::move(streams[1])};
  Tripwires tripwires{console};
  Workload vm = small_workload("");
  Machine machine{vm, Memory::create(vm.regions, {}).value(), Truth::open("", vm).value(),
                  always_here};
};

TEST_F(Commands, VerifyFindsWhatWasPlanted) {
  machine.boot();
  EXPECT_EQ(ask(R"({"do":"verify","resume":true})")["identical"], true);
  EXPECT_EQ(ask(R"({"do":"plant","damage":"torn","offset":8192,"bytes":8192})")["event"], "ok");
  EXPECT_EQ(ask(R"({"do":"verify"})")["bad_units"], 2);
  EXPECT_FALSE(obey(R"({"do":"quit"})", machine, tripwires, console));
}

TEST_F(Commands, ABadCommandGetsAnError) {
  machine.boot();
  for (const char* command : {"nonsense", "{}", R"({"do":"dance"})", R"({"do":"release"})",
                              R"({"do":"plant","damage":"torn","offset":8388608})",
                              R"({"do":"on","point":"load","action":"5"})"}) {
    EXPECT_EQ(ask(command)["event"], "error") << command;
  }
}

TEST_F(Commands, ATripwireFailsOrSleepsOnlyAtItsPoint) {
  ask(R"({"do":"on","point":"load","action":"fail"})");
  EXPECT_FALSE(tripwires.pass(Point::kLoad));
  EXPECT_TRUE(tripwires.pass(Point::kLoaded));
  ask(R"({"do":"on","point":"load","action":"20ms"})");
  Instant start = now();
  EXPECT_TRUE(tripwires.pass(Point::kLoad));
  EXPECT_GE(now() - start, 20ms);
}

TEST_F(Commands, AHoldLastsUntilItIsReleased) {
  ask(R"({"do":"on","point":"saved","action":"hold"})");
  for (bool fails : {false, true}) {
    std::future passed =
        std::async(std::launch::async, [&] { return tripwires.pass(Point::kSaved); });
    EXPECT_EQ(next_event()["point"], "saved");
    EXPECT_EQ(passed.wait_for(10ms), std::future_status::timeout);
    EXPECT_EQ(ask(json{{"do", "release"}, {"fail", fails}}.dump())["event"], "ok");
    EXPECT_EQ(passed.get().has_value(), !fails);
  }
}

}  // namespace
}  // namespace pageferry::guest

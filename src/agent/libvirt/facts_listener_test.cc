#include "agent/libvirt/facts_listener.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "os/scratch_dir.h"
#include "vmm/socket.h"

namespace pageferry {
namespace {

// This process is the VMM of "db".
class FactsListening : public testing::Test {
 protected:
  Fd call() { return *vmm::connect_to_agent(dir_ / "facts"); }
  static void send(const Fd& socket, const std::string& packet) {
    ASSERT_EQ(::send(socket.get(), packet.data(), packet.size(), MSG_NOSIGNAL), std::ssize(packet));
  }

  ScratchDir dir_;
  std::atomic<int64_t> last_heard_ = -1;
  std::atomic<int> times_heard_ = 0;
  std::unique_ptr<FactsListener> listener_ = *FactsListener::start(
      dir_ / "facts", {}, [] { return std::vector<FactsListener::Vmm>{{::getpid(), "db", true}}; },
      [this](const vmm::Facts& facts) {
        last_heard_ = facts.stopped_unix_ms;
        ++times_heard_;
      });
};

TEST_F(FactsListening, HasTheLatestAtOnceAndNothingAfterAHangUp) {
  Fd socket = call();
  for (int64_t time : {1, 0, 2}) send(socket, vmm::encode(vmm::Facts{"db", time}));
  EXPECT_EQ(listener_->catch_up().at(::getpid()).stopped_unix_ms, 2);
  send(socket, R"({"vm": "db", "stopped_unix_ms": 3, "of a later release": []})");
  socket = Fd();
  EXPECT_TRUE(listener_->catch_up().empty());
  EXPECT_EQ(last_heard_, 3);
}

TEST_F(FactsListening, HangsUpOnNonsenseAndOnTalkOfAnotherVm) {
  for (const char* packet : {"{", "[]", R"({"vm": 7})", R"({"vm": "../db"})", R"({"vm": "web"})",
                             R"({"vm": "db", "attempts": [{},{},{},{},{},{},{},{},{}]})"}) {
    Fd socket = call();
    send(socket, packet);
    EXPECT_TRUE(listener_->catch_up().empty()) << packet;
    EXPECT_TRUE(vmm::hung_up(socket)) << packet;
  }
  EXPECT_EQ(last_heard_, -1);
}

TEST_F(FactsListening, KeepsOneConnectionOfAProcess) {
  Fd first = call(), second = call();
  listener_->catch_up();
  EXPECT_TRUE(vmm::hung_up(first));
  EXPECT_FALSE(vmm::hung_up(second));
}

TEST_F(FactsListening, BoundsAllThatIsTold) {
  const std::string text(4000, 'x');
  const vmm::Attempt open{.destination = text, .obstacle = text, .error = text};
  Fd socket = call();
  send(socket, vmm::encode({.vm = "db", .blocker = text, .attempts = {open, open}}));
  const vmm::Facts facts = listener_->catch_up().at(::getpid());
  const vmm::Attempt& last = facts.attempts.at(1);
  for (const std::string& one : {facts.blocker, last.obstacle, last.error})
    EXPECT_EQ(one.size(), vmm::Facts::kMostTextBytes);
  EXPECT_EQ(last.destination.size(), vmm::Facts::kMostAddressBytes);
  EXPECT_TRUE(facts.attempts.front().has_ended());
  EXPECT_FALSE(last.has_ended());

  send(socket, R"({"vm": "db", "more": )" + std::string(600, '[') + std::string(600, ']') + "}");
  EXPECT_TRUE(listener_->catch_up().empty());
  EXPECT_EQ(times_heard_, 1);
}

}  // namespace
}  // namespace pageferry

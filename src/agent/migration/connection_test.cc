#include "agent/migration/connection.h"

#include <linux/filter.h>

#include "net/testing.h"

namespace pageferry {
namespace {

using test::must;

class ConnectionTest : public testing::Test {
 protected:
  ConnectionTest() {
    test::Connection streams(nullptr, nullptr, "");
    streams.shake_hands();
    sender_.emplace(*std::move(streams.client), false);
    receiver_.emplace(*std::move(streams.server), false);
    send(*receiver_, wire::Status{});
    receive(*sender_);
  }

  static void send(Connection& connection, const wire::Frame& frame) {
    must(connection.send(frame));
    must(connection.flush());
  }

  static wire::Frame receive(Connection& connection) {
    const wire::Frame* frame = nullptr;
    test::until([&] { return (frame = must(connection.receive())) != nullptr; });
    return *frame;
  }

  // While this is on, the receiver's kernel drops every packet.
  void lose_packets(bool on) {
    sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
    sock_fprog program{1, &drop};
    ASSERT_EQ(::setsockopt(receiver_->stream().poll_request().fd, SOL_SOCKET,
                           on ? SO_ATTACH_FILTER : SO_DETACH_FILTER, &program, sizeof program),
              0);
  }

  std::optional<Connection> sender_;
  std::optional<Connection> receiver_;
};

TEST_F(ConnectionTest, ALostLastPacketIsFollowedByAProbe) {
  lose_packets(true);
  send(*sender_, wire::Request{{7}});
  EventFd bell;
  must(sender_->wait(bell, kNever, 30s));  // Only the probe can end this.
  must(sender_->wait(bell, now(), 30s));
  lose_packets(false);
  EXPECT_EQ(receive(*receiver_), wire::Frame(wire::Request{{7}}));
  EXPECT_EQ(receive(*receiver_), wire::Frame(wire::Filler{}));
}

}  // namespace
}  // namespace pageferry

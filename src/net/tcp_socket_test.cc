#include <netinet/in.h>
#include <netinet/tcp.h>

#include "net/tcp_socket.h"
#include "net/testing.h"

namespace pageferry::test {
namespace {

int option(int socket, int level, int name) {
  int value = -1;
  socklen_t size = sizeof value;
  ::getsockopt(socket, level, name, &value, &size);
  return value;
}

TEST(TcpSocket, BothEndsHaveALanesOptions) {
  TcpOptions options{.dscp = 46, .congestion_control = {"nonesuch", "reno", "cubic"}};
  Listener listener = listen_on_loopback(options);
  Stream client = must(Stream::connect(listener.endpoint(), options, nullptr, ""));
  Fd server = accept_one(listener);
  for (int socket : {client.poll_request().fd, server.get()}) {
    EXPECT_EQ(option(socket, IPPROTO_IP, IP_TOS) >> 2, 46);
    EXPECT_EQ(option(socket, IPPROTO_TCP, TCP_NODELAY), 1);
    EXPECT_EQ(option(socket, SOL_SOCKET, SO_BUF_LOCK), 0);
    EXPECT_GE(option(socket, SOL_SOCKET, SO_RCVBUF), 400'000);
  }
  EXPECT_EQ(read_grants(server).congestion_control, "reno");
}

TEST(TcpSocket, APacketHasAsManyWholeSegmentsAsFit) {
  for (int most : {1400, 1460, 8960}) {
    Listener listener = listen_on_loopback();
    ASSERT_EQ(::setsockopt(listener.fd(), IPPROTO_TCP, TCP_MAXSEG, &most, sizeof most), 0);
    Stream client = must(Stream::connect(listener.endpoint(), {}, nullptr, ""));
    Fd server = accept_one(listener);
    size_t segment = option(server.get(), IPPROTO_TCP, TCP_MAXSEG);
    size_t packet = packet_bytes(server.get());
    EXPECT_EQ(packet % segment, 0);
    EXPECT_LT(packet, 64 * kKiB);
    EXPECT_GT(packet + segment, 63 * kKiB);
  }
}

TEST(TcpSocket, TheTimerIsShortButLongerThanAnIdleWindowMustLast) {
  constexpr int kRtoMin = 45;
  Fd socket =
      must(open_tcp_socket(AF_INET, {.congestion_control = {"reno"}, .longest_idle = 50ms}));
  int timer_us = option(socket.get(), IPPROTO_TCP, kRtoMin);
  if (timer_us < 0) GTEST_SKIP() << "this kernel has no TCP_RTO_MIN_US";
  EXPECT_GT(timer_us, 50'000);
  EXPECT_LT(timer_us, 100'000);
  EXPECT_TRUE(read_grants(socket).short_timer);
}

TEST(Listener, DoesNotWaitForAConnection) { EXPECT_FALSE(must(listen_on_loopback().accept())); }

TEST(Listener, NamesAPortThatIsTaken) {
  Listener first = listen_on_loopback();
  EXPECT_THAT(Listener::open(first.endpoint(), {}),
              FailsWith(Error::Kind::kFailed, first.endpoint().to_string()));
}

}  // namespace
}  // namespace pageferry::test

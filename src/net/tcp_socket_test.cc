#include <netinet/in.h>
#include <netinet/tcp.h>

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
  Listener listener = listen_on_loopback({.dscp = 46});
  Stream client = must(Stream::connect(listener.endpoint(), {.dscp = 46}, nullptr, ""));
  Fd server = accept_one(listener);
  for (int socket : {client.poll_request().fd, server.get()}) {
    EXPECT_EQ(option(socket, IPPROTO_IP, IP_TOS) >> 2, 46);
    EXPECT_EQ(option(socket, IPPROTO_TCP, TCP_NODELAY), 1);
    EXPECT_EQ(option(socket, SOL_SOCKET, SO_BUF_LOCK), 0);
    EXPECT_GE(option(socket, SOL_SOCKET, SO_RCVBUF), 400'000);
  }
}

TEST(Listener, DoesNotWaitForAConnection) { EXPECT_FALSE(must(listen_on_loopback().accept())); }

TEST(Listener, NamesAPortThatIsTaken) {
  Listener first = listen_on_loopback();
  EXPECT_THAT(Listener::open(first.endpoint(), {}),
              FailsWith(Error::Kind::kFailed, first.endpoint().to_string()));
}

}  // namespace
}  // namespace pageferry::test

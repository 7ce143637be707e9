#include <fcntl.h>
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <unistd.h>

#include "os/descriptor.h"
#include "os/wait.h"
#include "vmm/libvirt/line_socket.h"
#include "vmm/libvirt/migration_port.h"
#include "vmm/qemu/launch/launch.h"

namespace pageferry::libvirt {
namespace {

TEST(LineSocket, KeepsWhatTheOtherEndIsSlowToReadAndEachDescriptorWithItsLine) {
  qemu::MonitorSockets ends = qemu::make_monitor_sockets().value();
  std::optional<LineSocket> sender(std::move(ends.ours));
  LineSocket receiver(std::move(ends.qemus));
  auto next = [&] {
    for (;; sender->flush()) {
      if (std::optional<LineSocket::Line> line = receiver.receive()) return *std::move(line);
    }
  };
  const std::string schema(4 * kMiB, 'x');
  sender->send(schema);
  EXPECT_EQ(sender->poll_request(false).events, POLLOUT);
  EXPECT_EQ(next().text, schema);

  sender->send("query-status");
  sender->send("getfd", Fd(::open("/dev/null", O_RDONLY | O_CLOEXEC)));
  EXPECT_FALSE(next().fd);
  LineSocket::Line line = next();
  EXPECT_EQ(line.text, "getfd");
  EXPECT_EQ(kernel_name(line.fd), "/dev/null");

  sender->send("SHUTDOWN");
  sender.reset();
  EXPECT_EQ(receiver.receive().value().text, "SHUTDOWN");
  EXPECT_FALSE(receiver.receive());
  EXPECT_TRUE(receiver.is_closed());
}

TEST(MigrationPort, GivesUpTheConnectionUnreadOnceTheSourceHasSent) {
  // This keeps a free port from all but a listener.
  const Fd reserved(::socket(AF_INET, SOCK_STREAM, 0));
  const int yes = 1;
  ::setsockopt(reserved.get(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  ASSERT_EQ(::bind(reserved.get(), reinterpret_cast<sockaddr*>(&address), size), 0);
  ASSERT_EQ(::getsockname(reserved.get(), reinterpret_cast<sockaddr*>(&address), &size), 0);
  MigrationPort port =
      MigrationPort::listen(fmt::format("127.0.0.1:{}", ntohs(address.sin_port))).value();
  Fd source(::socket(AF_INET, SOCK_STREAM, 0));
  ASSERT_EQ(::connect(source.get(), reinterpret_cast<sockaddr*>(&address), size), 0);
  EXPECT_EQ(peer_address(source), "127.0.0.1");

  auto is_ready = [&](int patience_ms) {
    pollfd request = port.poll_request();
    return ::poll(&request, 1, patience_ms) == 1;
  };
  ASSERT_TRUE(is_ready(-1));
  EXPECT_FALSE(port.advance());
  EXPECT_FALSE(is_ready(0));
  ASSERT_EQ(::write(source.get(), "QEVM", 4), 4);
  ASSERT_TRUE(is_ready(-1));
  std::array<char, 8> magic{};
  EXPECT_EQ(::read(port.advance().get(), magic.data(), magic.size()), 4);
}

TEST(MigrationPort, OnlyTcpHasAPeer) {
  EXPECT_FALSE(peer_address(qemu::make_monitor_sockets().value().ours));
  EXPECT_FALSE(peer_address(Fd(::open("/dev/null", O_RDONLY | O_CLOEXEC))));
}

}  // namespace
}  // namespace pageferry::libvirt

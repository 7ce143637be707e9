#include "link/packets/datagram.h"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include <string>

namespace pageferry::link {
namespace {

// A pair of datagram sockets stands for a TUN device.
class DatagramTest : public testing::Test {
 protected:
  static constexpr size_t kOffloadBytes = 10;
  static constexpr size_t kHeaderBytes = kOffloadBytes + sizeof(iphdr) + sizeof(tcphdr);

  void SetUp() override {
    int fds[2];
    ASSERT_EQ(::socketpair(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0, fds), 0);
    host_ = Fd(fds[0]);
    tun_ = Fd(fds[1]);
  }

  Packet send(uint32_t sequence, const std::string& payload, uint8_t flags = TH_ACK) {
    iphdr ip{.ihl = sizeof ip / 4, .version = 4, .protocol = IPPROTO_TCP};
    ip.tot_len = htons(sizeof(iphdr) + sizeof(tcphdr) + payload.size());
    tcphdr tcp{};
    tcp.seq = htonl(sequence);
    tcp.doff = sizeof tcp / 4;
    tcp.th_flags = flags;
    std::string frame(kOffloadBytes, 0);
    frame.append(reinterpret_cast<char*>(&ip), sizeof ip);
    frame.append(reinterpret_cast<char*>(&tcp), sizeof tcp).append(payload);
    EXPECT_GT(::write(host_.get(), frame.data(), frame.size()), 0);
    Packet packet{.bytes = payload.size(), .datagram = std::make_shared<Datagram>()};
    EXPECT_TRUE(packet.datagram->read_from(tun_, /*with_payload=*/true));
    return packet;
  }

  Fd host_;
  Fd tun_;
};

TEST_F(DatagramTest, OnlyPlainDataThatFollowsOnAndFitsIsJoined) {
  Packet run[] = {send(UINT32_MAX - 9, std::string(40'010, 'x'))};
  EXPECT_TRUE(Datagram::can_join(run, send(40'000, "next", TH_ACK | TH_PUSH)));
  EXPECT_FALSE(Datagram::can_join(run, send(40'001, "after a loss")));
  EXPECT_FALSE(Datagram::can_join(run, send(39'999, "a repeat")));
  EXPECT_FALSE(Datagram::can_join(run, send(40'000, "last", TH_ACK | TH_FIN)));
  EXPECT_FALSE(Datagram::can_join(run, send(40'000, "")));
  EXPECT_FALSE(Datagram::can_join(run, send(40'000, std::string(30'000, 'x'))));
}

TEST_F(DatagramTest, JoinedPacketsAreWrittenAsOne) {
  Packet run[] = {send(100, "lost one "), send(109, "two")};
  run[0].take_front(5);
  Datagram::write(tun_, run);

  std::string frame(100, 0);
  frame.resize(::recv(host_.get(), frame.data(), frame.size(), MSG_PEEK));
  EXPECT_EQ(frame.substr(kHeaderBytes), "one two");
  auto joined = std::make_unique<Datagram>();
  ASSERT_TRUE(joined->read_from(host_, /*with_payload=*/true));
  EXPECT_EQ(ntohl(joined->tcp().seq), 105);
  EXPECT_EQ(joined->payload_bytes(), 7);
}

}  // namespace
}  // namespace pageferry::link

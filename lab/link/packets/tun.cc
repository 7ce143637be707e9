#include "link/packets/tun.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <cstring>

namespace pageferry::link {
namespace {

// Only the link's own buffer may drop a packet, so the device holds any burst.
constexpr int kDeviceQueue = 10'000;

constexpr uint8_t kSubnetBits = 16;
// RTAX_FEATURE_TCP_USEC_TS, which is newer than Debian 12's headers and its ip(8).
constexpr uint32_t kTimestampsInMicroseconds = 1 << 4;

// By default each connection adds a random number to its timestamps.
Result<> stop_offsetting_timestamps() {
  Fd setting(::open("/proc/sys/net/ipv4/tcp_timestamps", O_WRONLY | O_CLOEXEC));
  if (!setting || ::write(setting.get(), "2", 1) != 1) {
    return fail_errno("set net.ipv4.tcp_timestamps");
  }
  return {};
}

Result<> add_route(in_addr address, const char* device) {
  struct Attribute {
    rtattr head;
    uint32_t value;
  };
  auto attribute = [](uint16_t type, uint32_t value) {
    return Attribute{{sizeof(Attribute), type}, value};
  };
  struct {
    nlmsghdr head;
    rtmsg route;
    Attribute subnet, device;
    rtattr metrics;
    Attribute features;
  } request{.head = {sizeof request, RTM_NEWROUTE, NLM_F_REQUEST | NLM_F_CREATE | NLM_F_ACK},
            .route = {.rtm_family = AF_INET,
                      .rtm_dst_len = kSubnetBits,
                      .rtm_table = RT_TABLE_MAIN,
                      .rtm_protocol = RTPROT_BOOT,
                      .rtm_scope = RT_SCOPE_LINK,
                      .rtm_type = RTN_UNICAST},
            .subnet = attribute(RTA_DST, address.s_addr & htonl(UINT32_MAX << (32 - kSubnetBits))),
            .device = attribute(RTA_OIF, ::if_nametoindex(device)),
            .metrics = {sizeof(rtattr) + sizeof(Attribute), RTA_METRICS},
            .features = attribute(RTAX_FEATURES, kTimestampsInMicroseconds)};
  struct {
    nlmsghdr head;
    nlmsgerr outcome;
  } reply{};
  Fd netlink(::socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  if (::write(netlink.get(), &request, sizeof request) > 0 &&
      ::read(netlink.get(), &reply, sizeof reply) > 0) {
    if (reply.outcome.error == 0) return {};
    errno = -reply.outcome.error;
  }
  return fail_errno("add a route with timestamps in microseconds, which needs Linux 6.7");
}

}  // namespace

Result<> enter_network(const std::string& file) {
  Fd network(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  if (!network || ::setns(network.get(), CLONE_NEWNET) != 0) return fail_errno("enter {}", file);
  return {};
}

Result<> enter_new_network() {
  if (::unshare(CLONE_NEWNET) != 0) return fail_errno("make a network namespace");
  return {};
}

Result<std::vector<Fd>> open_tun(in_addr address, uint32_t queues) {
  std::vector<Fd> tun(queues);
  ifreq device{};  // The first queue makes the device, and leaves its name here for the others.
  for (Fd& queue : tun) {
    queue = Fd(::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
    device.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR | IFF_MULTI_QUEUE;
    if (!queue || ::ioctl(queue.get(), TUNSETIFF, &device) != 0 ||
        ::ioctl(queue.get(), TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4) != 0) {
      return fail_errno("make a TUN device");
    }
  }
  Fd socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  auto set = [&](unsigned long request, const auto& value) {
    std::memcpy(&device.ifr_ifru, &value, sizeof value);
    return ::ioctl(socket.get(), request, &device) == 0;
  };
  if (!set(SIOCSIFTXQLEN, kDeviceQueue) ||
      !set(SIOCSIFADDR, sockaddr_in{.sin_family = AF_INET, .sin_addr = address}) ||
      !set(SIOCSIFFLAGS, short{IFF_UP})) {
    return fail_errno("set up {}", device.ifr_name);
  }
  PF_TRY(add_route(address, device.ifr_name));
  PF_TRY(stop_offsetting_timestamps());
  return tun;
}

}  // namespace pageferry::link

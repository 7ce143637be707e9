#include "link/packets/tun.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <cstring>

namespace pageferry::link {
namespace {

// Only the link's own buffer may drop a packet, so the device holds any burst.
constexpr int kDeviceQueue = 10'000;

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

Result<Fd> open_tun(in_addr address) {
  Fd tun(::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  ifreq device{};
  device.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR;
  if (!tun || ::ioctl(tun.get(), TUNSETIFF, &device) != 0 ||
      ::ioctl(tun.get(), TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4) != 0) {
    return fail_errno("make a TUN device");
  }
  Fd socket(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  auto set = [&](unsigned long request, const auto& value) {
    std::memcpy(&device.ifr_ifru, &value, sizeof value);
    return ::ioctl(socket.get(), request, &device) == 0;
  };
  if (!set(SIOCSIFTXQLEN, kDeviceQueue) ||
      !set(SIOCSIFADDR, sockaddr_in{.sin_family = AF_INET, .sin_addr = address}) ||
      !set(SIOCSIFNETMASK, sockaddr_in{.sin_family = AF_INET, .sin_addr = {htonl(0xffff0000)}}) ||
      !set(SIOCSIFFLAGS, short{IFF_UP})) {
    return fail_errno("set up {}", device.ifr_name);
  }
  return tun;
}

}  // namespace pageferry::link

#include "agent/config/link_rate.h"

#include <ifaddrs.h>
#include <netdb.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <set>

#include "net/endpoint.h"

namespace pageferry {
namespace {

namespace fs = std::filesystem;

// In each packet: IPv4, and TCP with timestamps. Around it: Ethernet, with its preamble and gap.
constexpr double kHeaderBytes = 52;
constexpr double kFramingBytes = 38;

double number_in(const fs::path& file) {
  double number = 0;
  std::ifstream(file) >> number;
  return std::max(number, 0.0);
}

// Zero if it is not known. Virtual interfaces make their speed up, so only hardware is asked.
double mbit_of(const fs::path& interface) {
  std::error_code error;
  if (fs::exists(interface / "device", error)) return number_in(interface / "speed");
  double fastest = 0;
  for (const fs::directory_entry& entry : fs::directory_iterator(interface, error)) {
    if (entry.path().filename().native().starts_with("lower_"))
      fastest = std::max(fastest, mbit_of(entry.path()));
  }
  return fastest;
}

// In digits, and empty for what is no address of IP.
std::string host_of(const sockaddr* address) {
  std::array<char, NI_MAXHOST> host{};
  if (address == nullptr) return {};
  ::getnameinfo(address, sizeof(sockaddr_in6), host.data(), host.size(), nullptr, 0,
                NI_NUMERICHOST);
  return host.data();
}

}  // namespace

std::vector<std::string> interfaces_for(const std::string& listen) {
  std::vector<std::string> names;
  Result<Endpoint> endpoint = Endpoint::resolve(listen, 0);
  ifaddrs* all = nullptr;
  if (!endpoint || ::getifaddrs(&all) != 0) return names;
  std::string wanted = host_of(endpoint->address());
  bool takes_any = wanted == "0.0.0.0" || wanted == "::";
  for (const ifaddrs* each = all; each != nullptr; each = each->ifa_next) {
    std::string host = host_of(each->ifa_addr);
    if (!host.empty() && (takes_any || host == wanted)) names.emplace_back(each->ifa_name);
  }
  ::freeifaddrs(all);
  return names;
}

Rate rate_of(std::span<const std::string> interfaces, const fs::path& net) {
  std::set<Rate> rates;
  for (const std::string& name : interfaces) {
    double mbit = mbit_of(net / name);
    double mtu = number_in(net / name / "mtu");
    if (mbit > 0 && mtu > kHeaderBytes)
      rates.insert(Rate::gbit(mbit / 1000) * ((mtu - kHeaderBytes) / (mtu + kFramingBytes)));
  }
  if (rates.empty()) return kUsualLinkRate;
  return std::clamp(kUsualLinkRate, *rates.begin(), *rates.rbegin());
}

}  // namespace pageferry

#include "agent/boot_guard/libvirt_peers.h"

#include <arpa/inet.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <fstream>
#include <sstream>

namespace pageferry {
namespace {

constexpr std::array<uint32_t, 3> kPorts{16514, 16509, 22};
constexpr size_t kDigitsOfAWord = 8;

uint32_t from_hex(std::string_view digits) {
  uint32_t value = 0;
  std::from_chars(digits.begin(), digits.end(), value, 16);
  return value;
}

// The kernel prints an address as one word or four, each as it lies in memory.
std::string address_of(std::string_view digits) {
  in6_addr address{};
  const size_t words = std::min(digits.size() / kDigitsOfAWord, std::size(address.s6_addr32));
  for (size_t at = 0; at < words; ++at)
    address.s6_addr32[at] = from_hex(digits.substr(at * kDigitsOfAWord, kDigitsOfAWord));
  std::array<char, INET6_ADDRSTRLEN> text{};
  ::inet_ntop(words == 1 ? AF_INET : AF_INET6, &address, text.data(), text.size());
  return text.data();
}

}  // namespace

std::vector<std::string> find_libvirt_peers(const std::filesystem::path& tables) {
  std::vector<std::pair<ptrdiff_t, std::string>> found;
  for (const char* name : {"tcp", "tcp6"}) {
    std::ifstream table(tables / name);
    for (std::string line; std::getline(table, line);) {
      std::string slot, local, remote;
      std::istringstream(line) >> slot >> local >> remote;
      const size_t colon = remote.find(':');
      if (colon == std::string::npos) continue;
      const auto* port = std::ranges::find(kPorts, from_hex(remote.substr(colon + 1)));
      if (port != kPorts.end())
        found.emplace_back(port - kPorts.begin(), address_of(remote.substr(0, colon)));
    }
  }
  std::ranges::sort(found);
  std::vector<std::string> peers;
  for (const auto& [_, address] : found) {
    if (std::ranges::count(peers, address) == 0) peers.push_back(address);
  }
  return peers;
}

}  // namespace pageferry

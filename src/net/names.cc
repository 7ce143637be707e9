#include "net/names.h"

#include <arpa/inet.h>
#include <netdb.h>

#include <algorithm>
#include <array>

#include "base/limits.h"
#include "net/tcp_socket.h"
#include "os/wait.h"

namespace pageferry {
namespace {

constexpr Duration kHeadStart = 250ms;
constexpr Duration kLastChance = 2s;

int error_of(int socket) {
  int error = 0;
  socklen_t size = sizeof error;
  return ::getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &size) == 0 ? error : errno;
}

bool leads_to(const std::string& name, const Endpoint& address) {
  Result<std::vector<Endpoint>> found = Endpoint::resolve_all(name, 0);
  return found && std::ranges::count(*found, address.host(), &Endpoint::host) > 0;
}

}  // namespace

Result<Endpoint> find_listener(const std::string& host, uint16_t port) {
  const std::vector endpoints = PF_TRY(Endpoint::resolve_all(host, port));
  if (endpoints.size() == 1) return endpoints.front();

  std::vector<Fd> sockets;
  std::vector<pollfd> tries;
  std::vector<int> errors(endpoints.size(), ETIMEDOUT);
  auto give_up = [&](size_t which, int error) {
    errors[which] = error;
    tries[which].fd = -1;
  };
  for (const Endpoint& next : endpoints) {
    const int socket =
        sockets.emplace_back(open_tcp_socket(next.family(), {}).value_or(Fd())).get();
    tries.push_back({.fd = socket, .events = POLLOUT});
    if (socket < 0 || (::connect(socket, next.address(), next.size()) && errno != EINPROGRESS))
      give_up(tries.size() - 1, errno);

    const bool is_last = tries.size() == endpoints.size();
    const std::span awaited = std::span(tries).last(is_last ? tries.size() : 1);
    const Instant until = now() + (is_last ? kLastChance : kHeadStart);
    while (now() < until && std::ranges::any_of(awaited, [](pollfd one) { return one.fd >= 0; })) {
      wait_for(tries, until);
      for (size_t which = 0; which < tries.size(); ++which) {
        if (tries[which].fd < 0 || tries[which].revents == 0) continue;
        const int error = error_of(tries[which].fd);
        if (error == 0) return endpoints[which];
        give_up(which, error);
      }
    }
  }
  std::string causes;
  for (size_t which = 0; which < endpoints.size(); ++which) {
    causes += fmt::format("; {}: {}", endpoints[which].to_string(),
                          std::generic_category().message(errors[which]));
  }
  return fail("no address of '{}' takes a connection{}", host, causes);
}

Result<std::vector<std::string>> names_for(const std::string& address) {
  const bool is_v6 = address.contains(':');
  const int family = is_v6 ? AF_INET6 : AF_INET;
  in6_addr bytes{};
  if (::inet_pton(family, address.substr(0, address.find('%')).c_str(), &bytes) != 1) {
    return fail(Error::Kind::kInvalid, "{} is not an IP address", address);
  }
  std::vector<std::string> names;
  auto add = [&](const std::string& name) {
    if (name.size() <= kMaxHostBytes && std::ranges::count(names, name) == 0) names.push_back(name);
  };
  // getnameinfo() does not tell of aliases.
  hostent entry{}, *found = nullptr;
  std::array<char, 16 * kKiB> room{};
  int error = 0;
  ::gethostbyaddr_r(&bytes, is_v6 ? sizeof(in6_addr) : sizeof(in_addr), family, &entry, room.data(),
                    room.size(), &found, &error);
  if (found != nullptr) {
    const std::string name = found->h_name, first_part = name.substr(0, name.find('.'));
    add(name);
    for (char** alias = found->h_aliases; *alias != nullptr; ++alias) add(*alias);
    if (std::ranges::count(names, first_part) == 0 &&
        leads_to(first_part, PF_TRY(Endpoint::resolve(address, 0))))
      add(first_part);
  }
  add(address);
  return names;
}

}  // namespace pageferry

#include "agent/sockets.h"

#include <fmt/format.h>

#include "agent/descriptor_store.h"

namespace pageferry {

Result<> Sockets::check(const Config& config) {
  PF_TRY(UnixListener::check(config.local.vmm_socket));
  PF_TRY(UnixListener::check(config.local.api_socket));
  return Listener::check(PF_TRY(Endpoint::resolve(config.link.listen, config.link.urgent_port)));
}

Result<> Sockets::check_ports(const Config::Link& next, const Config::Link& present) {
  auto is_any = [](const Endpoint& one) { return one.host() == "0.0.0.0" || one.host() == "::"; };
  const Endpoint wanted = PF_TRY(Endpoint::resolve(next.listen, 0));
  const Endpoint held = PF_TRY(Endpoint::resolve(present.listen, 0));
  const bool overlaps = wanted.host() == held.host() || is_any(wanted) || is_any(held);
  for (const uint16_t port : {next.urgent_port, next.bulk_port}) {
    const bool is_own = overlaps && (port == present.urgent_port || port == present.bulk_port);
    if (!is_own) PF_TRY(Listener::open(wanted.with_port(port), {}));
  }
  return {};
}

Result<Sockets> Sockets::open(const Config& config) {
  const Config::Local& local = config.local;
  const Config::Link& link = config.link;
  Endpoint urgent = PF_TRY(Endpoint::resolve(link.listen, link.urgent_port));
  Endpoint bulk = urgent.with_port(link.bulk_port);

  // Each name spells out all that was fixed when its socket was made.
  std::string vmms_name = "vmms " + local.vmm_socket.native();
  std::string api_name = "api " + local.api_socket.native();
  auto name_of = [&](const Endpoint& endpoint, uint8_t dscp) {
    return fmt::format("{} {} {}", endpoint.to_string(), dscp,
                       fmt::join(link.congestion_control, ","));
  };
  std::string urgent_name = name_of(urgent, link.urgent_dscp);
  std::string bulk_name = name_of(bulk, link.bulk_dscp);
  DescriptorStore store({vmms_name, api_name, urgent_name, bulk_name});
  auto kept = [&](const std::string& name, auto open, const auto&... settings) {
    auto listener = open(settings..., store.take(name));
    if (listener) store.keep(name, listener->fd());
    return listener;
  };

  UnixListener vmms = PF_TRY(
      kept(vmms_name, UnixListener::open, local.vmm_socket, SOCK_SEQPACKET, local.vmm_users));
  std::vector<Listener> lanes;
  lanes.push_back(PF_TRY(kept(urgent_name, Listener::open, urgent, link.tcp(Channel::kUrgent))));
  lanes.push_back(PF_TRY(kept(bulk_name, Listener::open, bulk, link.tcp(Channel::kBulk))));
  UnixListener api =
      PF_TRY(kept(api_name, UnixListener::open, local.api_socket, SOCK_STREAM, local.api_users));
  return Sockets{std::move(vmms), std::move(api), std::move(lanes)};
}

}  // namespace pageferry

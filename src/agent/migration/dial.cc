#include "agent/migration/dial.h"

#include <arpa/inet.h>

#include "net/names.h"

namespace pageferry {

Result<Endpoint> locate(const Host& host, const std::string& name, uint16_t port) {
  in6_addr address{};
  if (::inet_pton(name.contains(':') ? AF_INET6 : AF_INET, name.c_str(), &address) == 1) {
    return Endpoint::resolve(name, port);
  }
  return ask_resolver<Endpoint>(host, [name, port] { return find_listener(name, port); });
}

Result<Endpoint> locate_destination(const Host& host, const Record& record, Channel channel) {
  return locate(host, std::string(record.address.view()),
                channel == Channel::kUrgent ? record.urgent_port : record.bulk_port);
}

Result<Connection> dial_destination(const Host& host, const Record& record, Channel channel,
                                    const Endpoint& endpoint, Acquaintance knows) {
  TcpOptions tcp = host.config.link.tcp(channel);
  const TlsContext* tls = host.tls_context();
  Stream stream = PF_TRY(
      Stream::connect(endpoint, tcp, tls, std::string(record.peer.view()), std::move(knows)));
  return Connection(std::move(stream), tls != nullptr);
}

}  // namespace pageferry

#include "agent/migration/dial.h"

namespace pageferry {

Result<Endpoint> locate_destination(const Record& record, Channel channel) {
  return Endpoint::resolve(std::string(record.address.view()),
                           channel == Channel::kUrgent ? record.urgent_port : record.bulk_port);
}

Result<Connection> dial_destination(const Host& host, const Record& record, Channel channel,
                                    const Endpoint& endpoint) {
  TcpOptions tcp = host.config.link.tcp(channel);
  const TlsContext* tls = host.tls_context();
  Stream stream = PF_TRY(Stream::connect(endpoint, tcp, tls, std::string(record.peer.view())));
  return Connection(std::move(stream), tls != nullptr);
}

}  // namespace pageferry

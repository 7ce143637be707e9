#pragma once

#include <memory>
#include <string>

#include "base/result.h"
#include "daemon/tls_files.h"

namespace grpc {
class Channel;
}

// Mutual TLS for gRPC, as agents, planners and operators use it among themselves and with etcd.
namespace pageferry {

inline constexpr uint16_t kPlannerPort = 7430;

struct Credentials {
  // Also checks that the three files belong together.
  static Result<Credentials> load(const TlsFiles& files,
                                  TlsContext::Use use = TlsContext::Use::kPeer);

  std::string name;  // The first in the certificate.
  // In PEM form.
  std::string ca;
  std::string certificate;
  std::string key;
  TlsContext context;  // The same, for OpenSSL.
};

// Returns a channel with a connection of its own, which is made when it is first used. `address` is
// "host" or "host:port". The server's certificate must be for `name` or, if that is empty, for
// host, and must not be revoked.
Result<std::shared_ptr<grpc::Channel>> dial(const Credentials& credentials,
                                            std::string_view address, uint16_t default_port,
                                            const std::string& name);

}  // namespace pageferry

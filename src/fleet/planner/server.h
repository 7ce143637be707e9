#pragma once

#include <memory>

#include "fleet/planner/leader.h"

namespace grpc {
class Server;
class Service;
}  // namespace grpc

namespace pageferry::fleet {

// Serves fleet.proto until it is destroyed. Each caller's certificate decides what it may call.
class Server {
 public:
  // `leader` must outlive the server.
  static Result<std::unique_ptr<Server>> start(const PlannerConfig& config,
                                               const Credentials& credentials, Leader& leader);
  ~Server();

 private:
  Server(Leader& leader, const TlsContext& tls);

  std::unique_ptr<grpc::Service> operators_;
  std::unique_ptr<grpc::Service> hosts_;
  std::unique_ptr<grpc::Server> server_;
};

}  // namespace pageferry::fleet

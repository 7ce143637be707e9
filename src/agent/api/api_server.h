#pragma once

#include <functional>
#include <memory>

#include "agent/api/control.h"
#include "base/result.h"
#include "os/thread.h"
#include "os/unix_listener.h"
#include "os/wait.h"

namespace grpc {
class Server;
class Service;
}  // namespace grpc

namespace pageferry {

// Serves agent.proto, with health and reflection, on the API socket, until it is destroyed.
class ApiServer {
 public:
  // A call takes a thread. Watches get only some of them, so that a cancel always finds one.
  static constexpr int kMaxWatches = 96;
  static constexpr int kMaxThreads = 160;

  using Examine = std::function<v1::Examination()>;

  // `control` must outlive the server.
  ApiServer(
      UnixListener listener, Control& control, Examine examine = [] { return v1::Examination(); });
  ~ApiServer();

 private:
  void accept_callers();

  UnixListener listener_;
  EventFd stopping_;  // Never cleared, so that every thread sees it.
  std::unique_ptr<grpc::Service> service_;
  std::unique_ptr<grpc::Service> health_;
  std::unique_ptr<grpc::Server> server_;
  ThreadGroup acceptor_;
};

}  // namespace pageferry

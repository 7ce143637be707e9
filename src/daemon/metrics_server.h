#pragma once

#include <prometheus/metric_family.h>

#include <functional>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "net/listener.h"
#include "os/wait.h"

namespace pageferry {

// Answers GET /metrics in plain HTTP, one caller at a time. A stranger can cost it two seconds and
// a few KiB, and between callers its one thread sleeps.
class MetricsServer {
 public:
  static constexpr uint16_t kAgentPort = 7422;
  static constexpr uint16_t kPlannerPort = 7432;
  using Collect = std::function<std::vector<prometheus::MetricFamily>()>;

  // `listen` is "host" or "host:port". Returns null if that is empty, or after logging why it
  // cannot listen: guests may be waiting for this process, so that must not stop it.
  static std::unique_ptr<MetricsServer> start(const std::string& listen, uint16_t default_port,
                                              Collect collect);
  ~MetricsServer() { stopping_.ring(); }

 private:
  MetricsServer(Listener listener, Collect collect);

  void accept_callers();
  void serve(const Fd& caller);
  std::string respond(std::string_view request) const;
  bool await(int fd, short events, Instant deadline) const;

  const Listener listener_;
  const Collect collect_;
  const std::chrono::system_clock::time_point started_ = std::chrono::system_clock::now();
  EventFd stopping_;
  std::jthread thread_;
};

}  // namespace pageferry

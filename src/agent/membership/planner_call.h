#pragma once

#include <grpcpp/grpcpp.h>

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "pageferry/v1/fleet.grpc.pb.h"

namespace pageferry {

// One call of Hosts.Attend, whose methods never wait for the planner. Destroying it hangs up.
class PlannerCall {
 public:
  // `wake` is called on another thread when there is news, but never after the destructor.
  PlannerCall(std::shared_ptr<grpc::Channel> planner, std::function<void()> wake);
  PlannerCall(const PlannerCall&) = delete;
  ~PlannerCall();

  void send(v1::Report report);
  // Returns what has arrived, oldest first.
  std::vector<v1::Orders> take();
  // Why the call has ended, if it has.
  std::optional<std::string> ending() const;

 private:
  class Reactor;
  std::unique_ptr<Reactor> reactor_;
};

}  // namespace pageferry

#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cli/exit_code.h"
#include "cli/fleet/options.h"
#include "pageferry/v1/fleet.grpc.pb.h"

namespace pageferry::cli {

// Calls the active planner of each cell. A cell that has none for now is kNoAgent.
class FleetClient {
 public:
  using Stub = v1::Fleet::Stub;
  template <typename Request, typename Reply>
  using Method = grpc::Status (Stub::*)(grpc::ClientContext*, const Request&, Reply*);
  template <typename Reply>
  using Answers = std::map<std::string, OrFailure<Reply>>;

  // From here on Ctrl-C is held, for this client and interrupted_within() to see.
  static OrFailure<FleetClient> open(const FleetOptions& options);

  // Asks each cell once.
  template <typename Request, typename Reply>
  Answers<Reply> poll(Method<Request, Reply> method, const Request& request) {
    return gather(method, request, 0s, false);
  }

  // Asks each cell, and waits for those that have no active planner.
  template <typename Request, typename Reply>
  Answers<Reply> ask(Method<Request, Reply> method, const Request& request) {
    return gather(method, request, patience_, false);
  }

  // Asks until a cell knows the request's host, and from then on speaks to that cell alone.
  template <typename Request>
  OrFailure<v1::HostStatus> ask_about_host(Method<Request, v1::HostStatus> method,
                                           const Request& request) {
    return choose(gather(method, request, patience_, true));
  }

 private:
  struct Cell {
    std::vector<std::shared_ptr<grpc::Channel>> planners;
    size_t active = 0;
  };
  using Call = std::function<grpc::Status(const std::string& cell, Stub&, grpc::ClientContext*)>;

  template <typename Request, typename Reply>
  Answers<Reply> gather(Method<Request, Reply> method, const Request& request, Duration patience,
                        bool one_is_enough) {
    std::map<std::string, Reply> replies;
    auto call = [&](const std::string& cell, Stub& stub, grpc::ClientContext* context) {
      return (stub.*method)(context, request, &replies[cell]);
    };
    Answers<Reply> answers;
    for (auto& [cell, outcome] : call_cells(call, patience, one_is_enough)) {
      answers.emplace(cell, outcome ? OrFailure<Reply>(std::move(replies[cell]))
                                    : std::unexpected(outcome.error()));
    }
    return answers;
  }

  Answers<void> call_cells(const Call& call, Duration patience, bool one_is_enough);
  static OrFailure<void> call_cell(const std::string& name, Cell& cell, const Call& call);
  OrFailure<v1::HostStatus> choose(const Answers<v1::HostStatus>& answers);

  std::map<std::string, Cell> cells_;
  Duration patience_{};
};

// The first failure among `answers`, if there is one.
template <typename Reply>
OrFailure<void> check_all(const FleetClient::Answers<Reply>& answers) {
  for (const auto& [cell, answer] : answers) {
    if (!answer) return std::unexpected(answer.error());
  }
  return {};
}

}  // namespace pageferry::cli

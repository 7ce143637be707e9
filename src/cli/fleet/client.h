#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cli/exit_code.h"
#include "cli/fleet/options.h"
#include "os/random.h"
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
    return gather(method, request, 0s, Kind::kQuestion);
  }

  // Asks each cell, and waits for those that have no active planner.
  template <typename Request, typename Reply>
  Answers<Reply> ask(Method<Request, Reply> method, const Request& request) {
    return gather(method, request, patience_, Kind::kQuestion);
  }

  // The same for a call that changes something. A try that it has given up on is void.
  template <typename Request, typename Reply>
  Answers<Reply> order(Method<Request, Reply> method, const Request& request) {
    return gather(method, request, patience_, Kind::kOrder);
  }

  // Finds the cell of the request's host, and from then on speaks to that cell alone.
  template <typename Request>
  OrFailure<v1::HostStatus> order_for_host(Method<Request, v1::HostStatus> method,
                                           const Request& request) {
    PF_TRY(keep_to_cell_of(request.host()));
    return order(method, request).begin()->second;
  }

 private:
  enum class Kind { kQuestion, kOrder };
  struct Cell {
    std::vector<std::shared_ptr<grpc::Channel>> planners;
    size_t active = 0;
  };
  using Call = std::function<grpc::Status(const std::string& cell, Stub&, grpc::ClientContext*)>;

  template <typename Request, typename Reply>
  Answers<Reply> gather(Method<Request, Reply> method, const Request& request, Duration patience,
                        Kind kind) {
    std::map<std::string, Reply> replies;
    const auto order = draw_random<uint64_t>();
    auto call = [&](const std::string& cell, Stub& stub, grpc::ClientContext* context) {
      if (kind == Kind::kOrder) {
        if (grpc::Status got = add_ticket(stub, *context, order); !got.ok()) return got;
      }
      return (stub.*method)(context, request, &replies[cell]);
    };
    Answers<Reply> answers;
    for (auto& [cell, outcome] : call_cells(call, patience, [] { return false; })) {
      answers.emplace(cell, outcome ? OrFailure<Reply>(std::move(replies[cell]))
                                    : std::unexpected(outcome.error()));
    }
    return answers;
  }

  // It stops waiting for the rest once `is_enough`.
  Answers<void> call_cells(const Call& call, Duration patience,
                           const std::function<bool()>& is_enough);
  static OrFailure<void> call_cell(const std::string& name, Cell& cell, const Call& call);
  static grpc::Status add_ticket(Stub& stub, grpc::ClientContext& context, uint64_t order);
  OrFailure<void> keep_to_cell_of(const std::string& host);

  std::map<std::string, Cell> cells_;
  Duration patience_{};
};

// Fails with the first failure's code. A planner tells of a loss only once, so it says them all.
template <typename Reply>
OrFailure<void> check_all(const FleetClient::Answers<Reply>& answers) {
  OrFailure<void> all;
  for (const auto& [cell, answer] : answers) {
    if (answer) continue;
    if (all) {
      all = std::unexpected(answer.error());
    } else {
      all.error().message += "; " + answer.error().message;
    }
  }
  return all;
}

}  // namespace pageferry::cli

#include "cli/fleet/client.h"

#include <grpcpp/grpcpp.h>

#include "base/fleet_timing.h"
#include "cli/keep_grpc.h"
#include "cli/watch.h"
#include "daemon/config_reader.h"
#include "daemon/fleet_tls.h"
#include "net/certs.h"
#include "os/wait.h"

namespace pageferry::cli {
namespace {

using enum ExitCode;

constexpr Duration kCallTimeout = 4s;
constexpr Duration kRetryInterval = 250ms;

ExitCode code_of(const grpc::Status& status) {
  switch (status.error_code()) {
    case grpc::INVALID_ARGUMENT:
      return kUsage;
    case grpc::NOT_FOUND:
      return kNotFound;
    case grpc::FAILED_PRECONDITION:
    case grpc::PERMISSION_DENIED:
      return kRefused;
    default:
      return kNoAgent;
  }
}

}  // namespace

OrFailure<FleetClient> FleetClient::open(const FleetOptions& options) {
  if (std::error_code error; !std::filesystem::exists(options.file, error) && !error) {
    return give_up(kUsage, "there is no {} to name the planners; write it, or use --fleet FILE",
                   options.file.native());
  }
  ConfigReader in = PF_TRY(ConfigReader::open(options.file));
  std::vector<std::string> planners;
  TlsFiles tls{.certificate = "/etc/pageferry/operator.crt", .key = "/etc/pageferry/operator.key"};
  in.words("planners", planners);
  in.path("tls.ca", tls.ca);
  in.path("tls.certificate", tls.certificate);
  in.path("tls.key", tls.key);
  in.path("tls.crl", tls.crl);
  for (const std::string& planner : planners) {
    if (!planner.contains('=')) in.reject("planners", "must list \"CELL=HOST[:PORT]\"");
    if (Result<> sound = check_address(planner.substr(planner.find('=') + 1)); !sound)
      in.reject("planners", sound.error().message);
  }
  PF_TRY(in.finish());
  Credentials credentials = PF_TRY(Credentials::load(tls));

  hold_interrupts();
  keep_grpc_until_exit();
  FleetClient client;
  client.patience_ = options.patience;
  for (const std::string& planner : planners) {
    std::string cell = planner.substr(0, planner.find('='));
    if (!options.cell.empty() && cell != options.cell) continue;
    auto channel = PF_TRY(
        dial(credentials, planner.substr(cell.size() + 1), kPlannerPort, planner_name(cell)));
    client.cells_[cell].planners.push_back(std::move(channel));
  }
  if (!client.cells_.empty()) return client;
  return give_up(kUsage, "{} lists no planner{}", options.file.native(),
                 options.cell.empty() ? "" : " of the cell " + options.cell);
}

FleetClient::Answers<void> FleetClient::call_cells(const Call& call, Duration patience,
                                                   const std::function<bool()>& is_enough) {
  Answers<void> outcomes;
  for (Instant deadline = now() + patience;;) {
    bool is_waiting = false;
    for (auto& [name, cell] : cells_) {
      auto [outcome, is_first] = outcomes.try_emplace(name);
      auto is_open = [&] { return !outcome->second && outcome->second.error().code == kNoAgent; };
      if (is_first || is_open()) outcome->second = call_cell(name, cell, call);
      is_waiting = is_waiting || is_open();
    }
    if (!is_waiting || is_enough() || now() >= deadline) return outcomes;
    if (interrupted_within(kRetryInterval)) deadline = {};
  }
}

OrFailure<void> FleetClient::call_cell(const std::string& name, Cell& cell, const Call& call) {
  std::string reasons;
  for (size_t tried = 0; tried < cell.planners.size(); ++tried) {
    const std::shared_ptr<grpc::Channel>& planner = cell.planners[cell.active];
    // Calls on a broken channel fail at once, and gRPC mends it only while some thread waits.
    if (planner->GetState(false) == GRPC_CHANNEL_TRANSIENT_FAILURE) {
      planner->WaitForConnected(std::chrono::system_clock::now() + kRetryInterval);
    }
    grpc::ClientContext context;
    context.set_deadline(std::chrono::system_clock::now() + kCallTimeout);
    grpc::Status status = call(name, *v1::Fleet::NewStub(planner), &context);
    if (status.ok()) return {};
    if (code_of(status) != kNoAgent) {
      return give_up(code_of(status), "cell {}: {}", name, status.error_message());
    }
    reasons += (tried == 0 ? "" : "; ") + status.error_message();
    cell.active = (cell.active + 1) % cell.planners.size();
  }
  return give_up(kNoAgent, "cell {} has no active planner ({}); it is safe to try again", name,
                 reasons);
}

grpc::Status FleetClient::add_ticket(Stub& stub, grpc::ClientContext& context, uint64_t order) {
  grpc::ClientContext own;
  own.set_deadline(context.deadline());
  v1::Ticket ticket;
  grpc::Status status = stub.GetTicket(&own, {}, &ticket);
  ticket.set_order(order);
  if (status.ok()) context.AddMetadata(kTicketKey, ticket.SerializeAsString());
  context.set_deadline(std::chrono::system_clock::now() + kCallTimeout);
  return status;
}

// A cell remembers a host that has left it. So a host belongs to the one cell that hears it, or
// else to the only one that knows it.
OrFailure<void> FleetClient::keep_to_cell_of(const std::string& host) {
  if (cells_.size() == 1) return {};
  v1::HostRef ref;
  ref.set_host(host);
  std::vector<std::string> knowing, hearing;
  auto call = [&](const std::string& cell, Stub& stub, grpc::ClientContext* context) {
    v1::HostStatus reply;
    grpc::Status status = stub.GetHost(context, ref, &reply);
    if (status.ok()) knowing.push_back(cell);
    if (status.ok() && !reply.silent()) hearing.push_back(cell);
    return status;
  };
  Answers<void> answers = call_cells(call, patience_, [&] { return !hearing.empty(); });
  for (const auto& [cell, answer] : answers) {
    if (!hearing.empty() || answer || answer.error().code == kNotFound) continue;
    if (knowing.empty()) return answer;
    return give_up(answer.error().code, "{}. If {} is in cell {}, say so with --cell",
                   answer.error().message, host, knowing.front());
  }
  if (knowing.empty()) return answers.begin()->second;
  const std::vector<std::string>& best = hearing.empty() ? knowing : hearing;
  if (best.size() > 1) {
    return give_up(kRefused, "the cells {} and {} both know {}; name one with --cell", best[0],
                   best[1], host);
  }
  std::erase_if(cells_, [&](const auto& cell) { return cell.first != best.front(); });
  return {};
}

}  // namespace pageferry::cli

#pragma once

#include <memory>
#include <string>

#include "base/units.h"
#include "cli/exit_code.h"
#include "pageferry/v1/agent.grpc.pb.h"

namespace pageferry::cli {

// Calls this host's agent. It connects when first used, and again after the agent has been away.
// An agent that is absent, hangs up or does not answer in time is kNoAgent.
class Client {
 public:
  static constexpr Duration kTimeout = 15s;

  explicit Client(std::string socket) : socket_(std::move(socket)) {}

  const std::string& socket() const { return socket_; }

  OrFailure<v1::Migration> migrate(const v1::MigrateRequest& request);
  OrFailure<v1::Prediction> dry_run(const v1::DryRunRequest& request);
  OrFailure<v1::Migration> status(const std::string& id_or_vm, Duration timeout = kTimeout);
  OrFailure<v1::Migration> cancel(const std::string& id_or_vm);
  OrFailure<v1::Migration> switch_over(const std::string& id_or_vm);
  OrFailure<v1::MaxRate> set_max_rate(const v1::MaxRate& request);
  OrFailure<v1::Migration> abandon(const std::string& id_or_vm);
  OrFailure<v1::ForgetDepartureResponse> forget_departure(
      const v1::ForgetDepartureRequest& request);
  OrFailure<v1::Migration> take_back(const v1::TakeBackRequest& request);
  OrFailure<v1::Migration> retry(const v1::RetryRequest& request);
  OrFailure<v1::Migration> take_over(const v1::TakeOverRequest& request);
  OrFailure<v1::MigrationReport> report(const std::string& id_or_vm);
  OrFailure<v1::Traces> traces(const std::string& id_or_vm);
  OrFailure<v1::ListMigrationsResponse> migrations();
  OrFailure<v1::ListVmsResponse> vms();
  OrFailure<v1::Examination> examine();

 private:
  using Stub = v1::Agent::Stub;

  template <typename Request, typename Reply>
  OrFailure<Reply> call(grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&, Reply*),
                        const Request& request, Duration timeout = kTimeout);
  OrFailure<void> connect();
  Failure explain(const grpc::Status& status) const;

  std::string socket_;
  std::unique_ptr<Stub> stub_;
};

}  // namespace pageferry::cli

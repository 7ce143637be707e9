#include "cli/client.h"

#include <grpcpp/grpcpp.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>

#include "cli/keep_grpc.h"
#include "os/fd.h"

namespace pageferry::cli {
namespace {

using enum ExitCode;

constexpr std::string_view kNotAllowed = "run as root, or list this user in local.api_users";

v1::MigrationRef ref_to(const std::string& id_or_vm) {
  v1::MigrationRef ref;
  ref.set_id_or_vm(id_or_vm);
  return ref;
}

}  // namespace

OrFailure<v1::Migration> Client::migrate(const v1::MigrateRequest& request) {
  return call(&Stub::Migrate, request);
}

OrFailure<v1::Prediction> Client::dry_run(const v1::DryRunRequest& request) {
  // The agent may also have to wait for each of the destination's ports.
  return call(&Stub::DryRun, request, from_seconds(request.sample_s()) + 2 * kTimeout);
}

OrFailure<v1::Migration> Client::status(const std::string& id_or_vm, Duration timeout) {
  return call(&Stub::GetMigration, ref_to(id_or_vm), timeout);
}

// The command waits itself, since the agent may be restarted meanwhile.
OrFailure<v1::Migration> Client::cancel(const std::string& id_or_vm) {
  v1::CancelRequest request;
  request.set_id_or_vm(id_or_vm);
  request.set_no_wait(true);
  return call(&Stub::Cancel, request);
}

OrFailure<v1::Migration> Client::switch_over(const std::string& id_or_vm) {
  return call(&Stub::SwitchOver, ref_to(id_or_vm));
}

OrFailure<v1::MaxRate> Client::set_max_rate(const v1::MaxRate& request) {
  return call(&Stub::SetMaxRate, request);
}

OrFailure<v1::Migration> Client::abandon(const std::string& id_or_vm) {
  return call(&Stub::Abandon, ref_to(id_or_vm));
}

OrFailure<v1::ForgetDepartureResponse> Client::forget_departure(
    const v1::ForgetDepartureRequest& request) {
  return call(&Stub::ForgetDeparture, request);
}

OrFailure<v1::Migration> Client::take_back(const v1::TakeBackRequest& request) {
  return call(&Stub::TakeBack, request);
}

OrFailure<v1::Migration> Client::retry(const v1::RetryRequest& request) {
  return call(&Stub::Retry, request);
}

OrFailure<v1::Migration> Client::take_over(const v1::TakeOverRequest& request) {
  return call(&Stub::TakeOver, request);
}

OrFailure<v1::MigrationReport> Client::report(const std::string& id_or_vm) {
  return call(&Stub::GetReport, ref_to(id_or_vm));
}

OrFailure<v1::Traces> Client::traces(const std::string& id_or_vm) {
  return call(&Stub::GetTraces, ref_to(id_or_vm));
}

OrFailure<v1::ListMigrationsResponse> Client::migrations() {
  v1::ListMigrationsRequest request;
  request.set_with_attempts(true);
  return call(&Stub::ListMigrations, request);
}

OrFailure<v1::ListVmsResponse> Client::vms() { return call(&Stub::ListVms, v1::ListVmsRequest()); }

OrFailure<v1::Examination> Client::examine() { return call(&Stub::Examine, v1::ExamineRequest()); }

template <typename Request, typename Reply>
OrFailure<Reply> Client::call(grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&,
                                                           Reply*),
                              const Request& request, Duration timeout) {
  if (!stub_) PF_TRY(connect());
  grpc::ClientContext context;
  context.set_deadline(std::chrono::system_clock::now() + timeout);
  Reply reply;
  grpc::Status status = (*stub_.*method)(&context, request, &reply);
  if (status.ok()) return reply;
  // Well before our own deadline, it is the agent that has stopped waiting, for another host. But
  // gRPC can be early too, as when the clock is set, and then uses these words.
  if (status.error_code() == grpc::DEADLINE_EXCEEDED &&
      status.error_message() != "Deadline Exceeded" &&
      std::chrono::system_clock::now() < context.deadline() - timeout / 10) {
    return give_up(kOutcomeUnknown, "{}", status.error_message());
  }
  Failure failure = explain(status);
  if (failure.code == kNoAgent) stub_.reset();
  return std::unexpected(failure);
}

// gRPC could connect by itself, but would hide why that failed, and back off between attempts.
OrFailure<void> Client::connect() {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (socket_.size() >= sizeof address.sun_path) {
    return give_up(kUsage, "{} is too long for the path of a socket", socket_);
  }
  std::ranges::copy(socket_, address.sun_path);
  Fd fd(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (::connect(fd.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) {
    int error = errno;
    return give_up(
        kNoAgent, "cannot reach the agent at {} ({}): {}", socket_,
        std::generic_category().message(error),
        error == EACCES ? kNotAllowed : "start pageferry-agent, or name its socket with --socket");
  }
  keep_grpc_until_exit();
  stub_ = v1::Agent::NewStub(grpc::CreateInsecureChannelFromFd("agent", fd.release()));
  return {};
}

Failure Client::explain(const grpc::Status& status) const {
  switch (status.error_code()) {
    case grpc::INVALID_ARGUMENT:
      return {kUsage, status.error_message()};
    case grpc::NOT_FOUND:
      return {kNotFound, status.error_message()};
    case grpc::FAILED_PRECONDITION:
      return {kRefused, status.error_message()};
    case grpc::UNAVAILABLE:
    case grpc::CANCELLED:  // gRPC says these two of a call that crosses the agent's exit.
    case grpc::UNKNOWN:
      return {kNoAgent, fmt::format("the agent at {} hung up: if it is still running, {}", socket_,
                                    kNotAllowed)};
    case grpc::DEADLINE_EXCEEDED:
    case grpc::RESOURCE_EXHAUSTED:
      return {kNoAgent, fmt::format("the agent at {} does not answer: see whether it is stopped or "
                                    "overloaded",
                                    socket_)};
    default:
      return {kError, status.error_message()};
  }
}

}  // namespace pageferry::cli

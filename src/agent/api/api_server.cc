#include "agent/api/api_server.h"

#include <grpcpp/ext/proto_server_reflection_plugin.h>
#include <grpcpp/grpcpp.h>
#include <grpcpp/server_posix.h>

#include <atomic>
#include <charconv>

#include "base/check.h"
#include "base/limits.h"
#include "daemon/log.h"
#include "daemon/printable.h"
#include "grpc/health/v1/health.grpc.pb.h"
#include "pageferry/v1/agent.grpc.pb.h"

#ifdef __SANITIZE_THREAD__
extern "C" void __sanitizer_syscall_pre_impl_close(long fd);  // GCC has no header for it.
#endif

namespace pageferry {
namespace {

namespace health = grpc::health::v1;
using grpc::ServerContext;
using grpc::Status;

constexpr Duration kWatchInterval = 100ms;
constexpr Duration kAcceptRetry = 100ms;
constexpr Duration kResumeWait = 3s;
constexpr Duration kBetweenLooks = 10ms;

grpc::StatusCode code_of(Error::Kind kind) {
  switch (kind) {
    case Error::Kind::kInvalid:
      return grpc::INVALID_ARGUMENT;
    case Error::Kind::kNotFound:
      return grpc::NOT_FOUND;
    case Error::Kind::kRefused:
      return grpc::FAILED_PRECONDITION;
    case Error::Kind::kPending:
      return grpc::DEADLINE_EXCEEDED;
    case Error::Kind::kFailed:
      break;
  }
  return grpc::INTERNAL;  // Not UNAVAILABLE, which tells a client that the agent is away.
}

Status status_of(const Error& error) { return {code_of(error.kind), printable(error.message)}; }

Status answer(Result<v1::Migration> result, v1::Migration* reply) {
  if (!result) return status_of(result.error());
  *reply = printable(*std::move(result));
  return Status::OK;
}

template <typename Reply>
Status answer(Result<Reply> result, Reply* reply) {
  if (!result) return status_of(result.error());
  *reply = *std::move(result);
  return Status::OK;
}

// gRPC names a connection that it was handed "fd:N", and keeps that open until its calls have
// ended.
Result<ucred> who_made(const ServerContext& call) {
  std::string peer = call.peer();
  int connection = -1;
  if (peer.starts_with("fd:")) std::from_chars(&peer[3], peer.data() + peer.size(), connection);
  return caller_of(connection);
}

// The log comes first, so that it also has the orders that are refused.
Status obey(const ServerContext& call, std::string_view order, auto* reply, auto action) {
  Result<ucred> caller = who_made(call);
  if (!caller) return status_of(caller.error());
  log::info("order", {{"uid", caller->uid}, {"pid", caller->pid}, {"order", order}});
  return answer(action(), reply);
}

// Returns whether `bell` rang before `time` had passed.
bool rings_within(const EventFd& bell, Duration time) {
  pollfd fds[] = {{.fd = bell.fd(), .events = POLLIN}};
  wait_for(fds, now() + time);
  return fds[0].revents != 0;
}

// Until the source has resumed a paused VM, its VMM may die, and a retry move the VM after all. A
// destination may not know of the pause.
Result<v1::Migration> confirm_cancel(Control& control, v1::Migration migration,
                                     const EventFd& stopping) {
  if (migration.role() != v1::ROLE_DESTINATION && migration.phase() < v1::PHASE_HANDOVER)
    return migration;
  for (Instant deadline = now() + kResumeWait; migration.outcome() == v1::OUTCOME_UNSPECIFIED;) {
    if (now() >= deadline || rings_within(stopping, kBetweenLooks)) {
      return fail(
          Error::Kind::kPending,
          "the move has been called off, but {} is not yet known to run at the source again",
          migration.vm());
    }
    migration = control.status(migration.id()).value_or(migration);
  }
  if (migration.still_paused()) {
    return fail(Error::Kind::kPending,
                "the move has been called off, but {} is STILL PAUSED at the source",
                migration.vm());
  }
  if (migration.outcome() == v1::OUTCOME_CANCELLED) return migration;
  bool is_unknown = migration.outcome() == v1::OUTCOME_UNKNOWN;
  return fail(is_unknown ? Error::Kind::kPending : Error::Kind::kRefused,
              "the migration has ended otherwise: {}", migration.reason());
}

class Service final : public v1::Agent::Service {
 public:
  Service(Control& control, ApiServer::Examine examine, const EventFd& stopping)
      : control_(control), examine_(std::move(examine)), stopping_(stopping) {}

  Status Migrate(ServerContext* call, const v1::MigrateRequest* request,
                 v1::Migration* reply) override {
    return obey(*call, fmt::format("migrate {} --to {}", request->vm(), request->destination()),
                reply, [&] { return control_.migrate(*request); });
  }

  Status DryRun(ServerContext* context, const v1::DryRunRequest* request,
                v1::Prediction* reply) override {
    Result<v1::Prediction> result = fail(
        Error::Kind::kRefused, "{} dry runs are under way already; try again later", kMaxDryRuns);
    if (++dry_runs_ <= kMaxDryRuns)
      result = control_.dry_run(*request, [&] { return !context->IsCancelled(); });
    --dry_runs_;
    if (!result) return status_of(result.error());
    *reply = *std::move(result);
    return Status::OK;
  }

  Status GetMigration(ServerContext*, const v1::MigrationRef* ref, v1::Migration* reply) override {
    return answer(control_.status(ref->id_or_vm()), reply);
  }

  Status Cancel(ServerContext* call, const v1::CancelRequest* request,
                v1::Migration* reply) override {
    return obey(*call, "cancel " + request->id_or_vm(), reply, [&]() -> Result<v1::Migration> {
      v1::Migration accepted = PF_TRY(control_.cancel(request->id_or_vm()));
      if (request->no_wait()) return accepted;
      return confirm_cancel(control_, std::move(accepted), stopping_);
    });
  }

  Status SwitchOver(ServerContext* call, const v1::MigrationRef* ref,
                    v1::Migration* reply) override {
    return obey(*call, "postcopy " + ref->id_or_vm(), reply,
                [&] { return control_.switch_over(ref->id_or_vm()); });
  }

  Status SetMaxRate(ServerContext* call, const v1::MaxRate* request, v1::MaxRate* reply) override {
    return obey(*call, fmt::format("max-rate {}Gbit {}", request->gbit(), request->id_or_vm()),
                reply, [&] { return control_.set_max_rate(*request); });
  }

  Status Abandon(ServerContext* call, const v1::MigrationRef* ref, v1::Migration* reply) override {
    return obey(*call, "abandon " + ref->id_or_vm(), reply,
                [&] { return control_.abandon(ref->id_or_vm()); });
  }

  Status ForgetDeparture(ServerContext* call, const v1::ForgetDepartureRequest* request,
                         v1::ForgetDepartureResponse* reply) override {
    return obey(*call, "abandon --not-running-elsewhere " + request->vm(), reply,
                [&]() -> Result<v1::ForgetDepartureResponse> {
                  if (!request->not_running_elsewhere())
                    return fail(Error::Kind::kInvalid,
                                "make sure that the VM runs on no other host, and state so");
                  PF_TRY(control_.forget_departure(request->vm()));
                  return {};
                });
  }

  Status TakeOver(ServerContext* call, const v1::TakeOverRequest* request,
                  v1::Migration* reply) override {
    return obey(*call, "take-over " + request->id_or_vm(), reply, [&]() -> Result<v1::Migration> {
      if (request->source_is_powered_off()) return control_.take_over(request->id_or_vm());
      return fail(Error::Kind::kInvalid, "make sure that the source is powered off, and state so");
    });
  }

  Status TakeBack(ServerContext* call, const v1::TakeBackRequest* request,
                  v1::Migration* reply) override {
    return obey(*call, "take-back " + request->id_or_vm(), reply, [&]() -> Result<v1::Migration> {
      if (request->destination_is_powered_off()) return control_.take_back(request->id_or_vm());
      return fail(Error::Kind::kInvalid,
                  "make sure that the destination is powered off, and state so");
    });
  }

  Status Retry(ServerContext* call, const v1::RetryRequest* request,
               v1::Migration* reply) override {
    std::string to = request->destination().empty() ? "" : " to " + request->destination();
    return obey(*call, "retry " + request->id_or_vm() + to, reply, [&]() -> Result<v1::Migration> {
      if (request->not_started_elsewhere()) return control_.retry(*request);
      return fail(Error::Kind::kInvalid,
                  "make sure that the VM has not been started elsewhere, and state so");
    });
  }

  Status ListMigrations(ServerContext*, const v1::ListMigrationsRequest* request,
                        v1::ListMigrationsResponse* reply) override {
    std::vector<v1::Migration> all = control_.migrations();
    if (request->with_attempts()) {
      std::ranges::move(control_.attempts(), std::back_inserter(all));
      std::ranges::stable_sort(all, {}, &v1::Migration::started_unix_ms);
    }
    for (v1::Migration& migration : all) *reply->add_migrations() = printable(std::move(migration));
    return Status::OK;
  }

  Status GetReport(ServerContext*, const v1::MigrationRef* ref,
                   v1::MigrationReport* reply) override {
    Result<v1::MigrationReport> report = control_.report(ref->id_or_vm());
    if (!report) return status_of(report.error());
    *reply = *report;
    return answer(report->migration(), reply->mutable_migration());
  }

  Status GetTraces(ServerContext*, const v1::MigrationRef* ref, v1::Traces* reply) override {
    return answer(control_.traces(ref->id_or_vm()), reply);
  }

  Status ListVms(ServerContext*, const v1::ListVmsRequest*, v1::ListVmsResponse* reply) override {
    std::vector<v1::Vm> vms = control_.vms();
    if (Result<> all = control_.check_all_among(vms); !all) {
      reply->set_unaccounted(printable(all.error().message));
    }
    for (v1::Vm& vm : vms) *reply->add_vms() = std::move(vm);
    return Status::OK;
  }

  Status Examine(ServerContext*, const v1::ExamineRequest*, v1::Examination* reply) override {
    *reply = examine_();
    return Status::OK;
  }

  Status WatchMigration(ServerContext*, const v1::MigrationRef* ref,
                        grpc::ServerWriter<v1::Migration>* writer) override {
    Status status(grpc::RESOURCE_EXHAUSTED, "too many are watching: poll GetMigration instead");
    if (++watches_ <= ApiServer::kMaxWatches) status = watch(ref->id_or_vm(), *writer);
    --watches_;
    return status;
  }

 private:
  Status watch(std::string id_or_vm, grpc::ServerWriter<v1::Migration>& writer) {
    do {
      v1::Migration migration;
      if (Status status = answer(control_.status(id_or_vm), &migration); !status.ok()) {
        return status;
      }
      if (!writer.Write(migration)) return Status::CANCELLED;
      if (migration.outcome() != v1::OUTCOME_UNSPECIFIED) return Status::OK;
      // The VM's name may soon stand for its next migration.
      if (id_or_vm == migration.vm()) id_or_vm = migration.id();
    } while (!rings_within(stopping_, kWatchInterval));
    return {grpc::UNAVAILABLE, "the agent is stopping"};
  }

  Control& control_;
  const ApiServer::Examine examine_;
  const EventFd& stopping_;
  std::atomic<int> watches_ = 0;
  std::atomic<size_t> dry_runs_ = 0;
};

// gRPC's own health service brings threads that keep waking while the agent is idle.
class Health final : public health::Health::Service {
  Status Check(ServerContext*, const health::HealthCheckRequest* request,
               health::HealthCheckResponse* reply) override {
    if (!request->service().empty() && request->service() != v1::Agent::service_full_name()) {
      return {grpc::NOT_FOUND, "no such service"};
    }
    reply->set_status(health::HealthCheckResponse::SERVING);
    return Status::OK;
  }
};

std::unique_ptr<grpc::Server> serve(grpc::Service& service, grpc::Service& health_service) {
  grpc::reflection::InitProtoReflectionServerBuilderPlugin();
  grpc::ServerBuilder builder;
  builder.SetResourceQuota(grpc::ResourceQuota().SetMaxThreads(ApiServer::kMaxThreads));
  builder.SetMaxReceiveMessageSize(64 * kKiB);
  builder.RegisterService(&service);
  builder.RegisterService(&health_service);
  return builder.BuildAndStart();
}

// ThreadSanitizer does not see gRPC close a descriptor, and would take the next one with that
// number for the same. So it is told now that this one is closed.
int release_to_grpc(Fd socket) {
#ifdef __SANITIZE_THREAD__
  __sanitizer_syscall_pre_impl_close(socket.get());
#endif
  return socket.release();
}

}  // namespace

ApiServer::ApiServer(UnixListener listener, Control& control, Examine examine)
    : listener_(std::move(listener)),
      service_(std::make_unique<Service>(control, std::move(examine), stopping_)),
      health_(std::make_unique<Health>()),
      server_(serve(*service_, *health_)) {
  PF_CHECK(server_ != nullptr);
  acceptor_.spawn([this] { accept_callers(); });
}

ApiServer::~ApiServer() {
  stopping_.ring();
  acceptor_.wait();
  server_->Shutdown(std::chrono::system_clock::now() + 100ms);
}

// gRPC could listen by itself, but would not check who is calling.
void ApiServer::accept_callers() {
  while (true) {
    pollfd fds[] = {{.fd = stopping_.fd(), .events = POLLIN},
                    {.fd = listener_.fd(), .events = POLLIN}};
    wait_for(fds);
    if (fds[0].revents != 0) return;
    Result<Fd> caller = listener_.accept();
    if (!caller) {
      log::warn("API caller turned away", {{"error", caller.error().message}});
      if (caller.error().kind != Error::Kind::kRefused) rings_within(stopping_, kAcceptRetry);
    } else if (*caller) {
      grpc::AddInsecureChannelFromFd(server_.get(), release_to_grpc(*std::move(caller)));
    }
  }
}

}  // namespace pageferry

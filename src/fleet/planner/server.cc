#include "fleet/planner/server.h"

#include "base/fleet_timing.h"
#include "daemon/log.h"
#include "daemon/printable.h"
#include "fleet/planner/session.h"
#include "net/certs.h"
#include "net/endpoint.h"
#include "net/openssl.h"
#include "os/wait.h"
#include "pageferry/v1/fleet.grpc.pb.h"

namespace pageferry::fleet {
namespace {

using grpc::Status;
using Context = grpc::ServerContext;

// Empty if its certificate is revoked, which gRPC does not check.
std::string caller_of(const grpc::ServerContextBase& context, const TlsContext& tls) {
  auto first = [&](const char* property) {
    auto values = context.auth_context()->FindPropertyValues(property);
    return values.empty() ? "" : std::string(values[0].data(), values[0].size());
  };
  if (tls.revokes(first("x509_pem_cert"), first("x509_pem_cert_chain"))) return "";
  // gRPC's list of its names also has URIs and e-mail addresses.
  const std::string pem = first("x509_pem_cert");
  const openssl::Owned<BIO> text(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
  const openssl::Owned<X509> certificate(PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr));
  return certificate ? openssl::first_name(certificate.get()) : "";
}

Status status_of(const Result<>& result) {
  if (result) return Status::OK;
  Error::Kind kind = result.error().kind;
  return {kind == Error::Kind::kInvalid    ? grpc::INVALID_ARGUMENT
          : kind == Error::Kind::kNotFound ? grpc::NOT_FOUND
          : kind == Error::Kind::kRefused  ? grpc::FAILED_PRECONDITION
                                           : grpc::UNAVAILABLE,
          printable(result.error().message)};
}

// One that cannot be read is of no term.
std::optional<v1::Ticket> ticket_of(const Context& call) {
  auto found = call.client_metadata().find(kTicketKey);
  if (found == call.client_metadata().end()) return std::nullopt;
  v1::Ticket ticket;
  if (!ticket.ParseFromString({found->second.data(), found->second.size()})) ticket.Clear();
  return ticket;
}

// A call that changes nothing has no words.
struct Order {
  std::string words;  // For the log.
  std::string subject;
  Leader::Doubt doubt = Leader::Doubt::kHeed;
};

Order about_host(std::string words, const std::string& host) {
  return {std::move(words), "host " + host};
}
Order about_rollout(const std::string& words) {
  return {"rollout " + words, Cell::kRolloutSubject};
}

// A command tries again when only its answer was lost. To carry it out again could undo a later
// order, or pass over a refusal that nobody has read.
template <typename Ask, typename Look>
auto once(const Context& call, Ask ask, Look look) {
  uint64_t order = ticket_of(call).value_or(v1::Ticket()).order();
  return [=](Cell& cell) -> Result<std::invoke_result_t<Look, Cell&>> {
    if (PF_TRY(cell.has_obeyed(order))) return look(cell);
    auto reply = ask(cell);
    if (!reply) cell.note_refused(order, reply.error());
    if (reply) cell.note_obeyed(order);
    return reply;
  };
}

v1::RolloutStatus show_rollout(Cell& cell) { return cell.show_rollout(); }
auto show_host(const std::string& host) {
  return [host](Cell& cell) { return cell.describe(host); };
}

class OperatorService final : public v1::Fleet::Service {
 public:
  OperatorService(Leader& leader, TlsContext tls) : leader_(leader), tls_(std::move(tls)) {}

  Status GetTicket(Context* call, const v1::CellRef*, v1::Ticket* reply) override {
    return serve(call, {}, reply, [](Cell& cell) { return cell.ticket(); });
  }
  Status ListHosts(Context* call, const v1::CellRef*, v1::ListHostsResponse* reply) override {
    return serve(call, {}, reply, [](Cell& cell) { return cell.list(); });
  }
  Status GetHost(Context* call, const v1::HostRef* ref, v1::HostStatus* reply) override {
    return serve(call, {}, reply, [&](Cell& cell) { return cell.status(ref->host()); });
  }
  Status Cordon(Context* call, const v1::HostRef* ref, v1::HostStatus* reply) override {
    const std::string& host = ref->host();
    return set_door(call, "cordon " + host, host, reply,
                    once(*call, [&](Cell& cell) { return cell.cordon(host); }, show_host(host)));
  }
  Status Uncordon(Context* call, const v1::UncordonRequest* request,
                  v1::HostStatus* reply) override {
    const std::string& host = request->host();
    const char* flag = request->forget() ? " --forget" : request->dead() ? " --dead" : "";
    uint64_t order = ticket_of(*call).value_or(v1::Ticket()).order();
    auto uncordon = once(
        *call,
        [&](Cell& cell) {
          auto status =
              request->forget() ? cell.forget(host) : cell.uncordon(host, request->dead());
          if (status) cell.note_told(order, *status);
          return status;
        },
        [&](Cell& cell) {
          v1::HostStatus status = cell.tell_again(order, host);
          if (request->forget()) status.set_forgotten(true);
          return status;
        });
    return set_door(call, "uncordon " + host + flag, host, reply, uncordon);
  }
  Status Drain(Context* call, const v1::DrainRequest* request, v1::HostStatus* reply) override {
    const std::string& host = request->host();
    // That a host is empty is said only of a report that is later than the question.
    if (is_operator_name(caller_of(*call, tls_))) {
      if (Result<> heard = leader_.hear_anew(host); !heard) return status_of(heard);
      // While Nova is slow the host shows as draining.
      if (!request->dry_run()) std::ignore = leader_.hear_nova_anew(host);
    }
    bool was_open = false;
    auto drain = [&](Cell& cell) {
      was_open = !cell.describe(host).cordoned();
      return cell.drain(*request);
    };
    if (request->dry_run()) return serve(call, about_host("", host), reply, drain);
    Status status =
        serve(call, about_host("drain " + host, host), reply, once(*call, drain, show_host(host)));
    if (status.ok() && was_open) status = await_door(host);
    return await_effect(status);
  }
  Status AcceptIntent(Context* call, const v1::CellRef*, v1::ListHostsResponse* reply) override {
    auto accept = [](Cell& cell) -> Result<v1::ListHostsResponse> {
      PF_TRY(cell.accept_intent());
      return cell.list();
    };
    return serve(call, {"accept-intent", Cell::kIntentSubject, Leader::Doubt::kIgnore}, reply,
                 once(*call, accept, std::mem_fn(&Cell::list)));
  }

  Status StartRollout(Context* call, const v1::RolloutPlan* plan,
                      v1::RolloutStatus* reply) override {
    return serve(call, about_rollout("start " + plan->ShortDebugString()), reply,
                 once(*call, [&](Cell& cell) { return cell.start_rollout(*plan); }, show_rollout));
  }
  Status GetRollout(Context* call, const v1::CellRef*, v1::RolloutStatus* reply) override {
    return serve(call, {}, reply, show_rollout);
  }
  Status PauseRollout(Context* call, const v1::CellRef*, v1::RolloutStatus* reply) override {
    auto pause = [](Cell& cell) { return cell.pause_rollout("an operator paused it"); };
    return stop_rollout(call, "pause", reply, pause);
  }
  Status ResumeRollout(Context* call, const v1::CellRef*, v1::RolloutStatus* reply) override {
    return serve(call, about_rollout("resume"), reply,
                 once(*call, [](Cell& cell) { return cell.resume_rollout(); }, show_rollout));
  }
  Status AbortRollout(Context* call, const v1::CellRef*, v1::RolloutStatus* reply) override {
    return stop_rollout(call, "abort", reply, [](Cell& cell) { return cell.abort_rollout(); });
  }

 private:
  Status stop_rollout(Context* call, const std::string& words, v1::RolloutStatus* reply,
                      auto stop) {
    Status status = serve(call, about_rollout(words), reply, once(*call, stop, show_rollout));
    return await_effect(status.ok() ? status_of(leader_.await_unwanted_orders()) : status);
  }

  Status set_door(Context* call, const std::string& words, const std::string& host,
                  v1::HostStatus* reply, auto ask) {
    Status status = serve(call, about_host(words, host), reply, ask);
    return await_effect(status.ok() ? await_door(host) : status);
  }

  // Nothing that an order forbids may begin after that order has been answered.
  Status await_effect(const Status& so_far) {
    return so_far.ok() ? status_of(leader_.await_unwanted_starts()) : so_far;
  }

  // The order stands whether or not the host has heard of it by the time of the answer. One that
  // has not takes no VMs after kOpenTime.
  Status await_door(const std::string& host) {
    Instant shut = now() + kOpenTime;
    Result<> heard = leader_.hear_anew(host);
    return now() >= shut ? Status::OK : status_of(heard);
  }

  template <typename Reply>
  Status serve(Context* call, const Order& order, Reply* reply, auto ask) {
    std::string caller = caller_of(*call, tls_);
    if (!is_operator_name(caller)) {
      log::warn("turned away a caller who is no operator",
                {{"caller", caller}, {"order", order.words}});
      return {grpc::PERMISSION_DENIED,
              "this needs an operator's certificate; make one with `pageferry certs operator`"};
    }
    auto action = [&](Cell& cell) -> Result<> {
      if (auto ticket = ticket_of(*call)) PF_TRY(cell.check_ticket(*ticket, order.subject));
      Result<Reply> answer = ask(cell);
      if (!answer && answer.error().kind == Error::Kind::kRefused && !order.words.empty()) {
        log::info("refused an order",
                  {{"operator", caller}, {"order", order.words}, {"why", answer.error().message}});
      }
      *reply = PF_TRY(std::move(answer));
      if (order.words.empty()) return {};
      cell.note_order(order.subject);
      log::info("order", {{"operator", caller}, {"order", order.words}});
      return {};
    };
    return status_of(order.words.empty() ? leader_.look(action)
                                         : leader_.change(action, order.doubt));
  }

  Leader& leader_;
  const TlsContext tls_;
};

class HostService final : public v1::Hosts::CallbackService {
 public:
  HostService(Leader& leader, TlsContext tls) : leader_(leader), tls_(std::move(tls)) {}

  Session* Attend(grpc::CallbackServerContext* call) override {
    std::string caller = caller_of(*call, tls_);
    return new Session(*call, leader_, is_host_name(caller) ? caller : "");
  }

  grpc::ServerUnaryReactor* GetOffice(grpc::CallbackServerContext* call, const v1::CellRef*,
                                      v1::Office* reply) override {
    bool is_a_host = is_host_name(caller_of(*call, tls_));
    if (is_a_host) *reply = leader_.office();
    grpc::ServerUnaryReactor* reactor = call->DefaultReactor();
    reactor->Finish(is_a_host ? Status::OK
                              : Status(grpc::PERMISSION_DENIED, "this needs a host's certificate"));
    return reactor;
  }

 private:
  Leader& leader_;
  const TlsContext tls_;
};

}  // namespace

Result<std::unique_ptr<Server>> Server::start(const PlannerConfig& config,
                                              const Credentials& credentials, Leader& leader) {
  grpc::SslServerCredentialsOptions tls(GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
  tls.pem_root_certs = credentials.ca;
  tls.pem_key_cert_pairs.push_back({credentials.key, credentials.certificate});
  std::string address = join_host_port(config.listen, config.port);

  std::unique_ptr<Server> server(new Server(leader, credentials.context));
  grpc::ServerBuilder builder;
  builder.AddListeningPort(address, grpc::SslServerCredentials(tls));
  builder.AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_BDP_PROBE, 0);
  builder.AddChannelArgument(GRPC_ARG_KEEPALIVE_TIME_MS, 60'000);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MIN_RECV_PING_INTERVAL_WITHOUT_DATA_MS, 10'000);
  // A first report carries the intent, and etcd stores none of over 1.5 MiB unless it is told to.
  builder.SetMaxReceiveMessageSize(3 * kMiB);
  builder.RegisterService(server->operators_.get());
  builder.RegisterService(server->hosts_.get());
  server->server_ = builder.BuildAndStart();
  if (!server->server_) return fail("cannot listen on {}: is another planner there?", address);
  return server;
}

Server::Server(Leader& leader, const TlsContext& tls)
    : operators_(std::make_unique<OperatorService>(leader, tls)),
      hosts_(std::make_unique<HostService>(leader, tls)) {}

Server::~Server() {
  if (server_) server_->Shutdown(std::chrono::system_clock::now() + 100ms);
}

}  // namespace pageferry::fleet

#include "fleet/planner/fleet_lock.h"

#include <httplib.h>

#include <nlohmann/json.hpp>
#include <semaphore>

#include "daemon/log.h"
#include "fleet/planner/mutual_tls.h"
#include "fleet/planner/nova/calls.h"
#include "net/certs.h"
#include "net/endpoint.h"
#include "net/openssl.h"
#include "os/fd.h"
#include "os/wait.h"

namespace pageferry::fleet {
namespace {

using httplib::Request;
using httplib::Response;

// A request keeps its thread while it waits for the host's agent.
constexpr size_t kThreads = 32;
// A Nova that hangs leaves the other threads to reboot agents.
using NovaSlots = std::counting_semaphore<kThreads / 2>;

// One thread serves a connection. Its client was still waiting at this time, since it needs our
// half of the handshake to write its request.
Instant& handshake_began() {
  thread_local Instant began;
  return began;
}

void refuse(Response& response, int status, std::string_view kind, std::string_view why) {
  response.status = status;
  nlohmann::json body = {{"kind", kind}, {"value", why}};
  response.set_content(body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace),
                       "application/json");
}

// Clients take any 2xx as permission, so nothing but the last line may give one.
void serve(const Request& request, Response& response, auto action) {
  const X509* certificate = SSL_get0_peer_certificate(request.ssl);
  std::string host = certificate != nullptr ? openssl::first_name(certificate) : "";
  if (!is_host_name(host)) return refuse(response, 403, "no_host", "use the host's certificate");
  if (request.get_header_value("fleet-lock-protocol") != "true") {
    return refuse(response, 400, "bad_request", "send the header fleet-lock-protocol: true");
  }
  Result<> result = action(host);
  if (!result && result.error().kind == Error::Kind::kFailed) {
    return refuse(response, 503, "unavailable", result.error().message);
  }
  if (!result) return refuse(response, 409, "not_yet", result.error().message);
  response.status = 200;
}

// Any planner does this, in office or not: the host speaks only for moves that leave it.
Result<> force_complete(nova::Api* nova, NovaSlots& slots, const Request& request) {
  if (nova == nullptr) return fail("this planner has no nova.credential");
  if (!slots.try_acquire())
    return fail("Nova has yet to answer {} such requests", NovaSlots::max());
  X509* certificate = SSL_get0_peer_certificate(request.ssl);
  auto is_caller = [&](const std::string& name) {
    return openssl::names_one_host(name) && X509_check_host(certificate, name.data(), name.size(),
                                                            openssl::kNameRules, nullptr) == 1;
  };
  Result<> done = nova::force_complete(*nova, request.matches[1], is_caller);
  slots.release();
  if (done) log::info("asked Nova to force-complete", {{"instance", request.matches[1].str()}});
  return done;
}

Result<std::vector<NovaInstance>> take_last_look(nova::Api& nova, NovaSlots& slots,
                                                 const NovaLastLook& look) {
  if (!slots.try_acquire())
    return fail("Nova has yet to answer {} such requests", NovaSlots::max());
  Result<std::vector<NovaInstance>> instances = nova::take_last_look(nova, look);
  slots.release();
  return instances;
}

bool require_certificates(SSL_CTX& context, SSL_CTX* checked) {
  SSL_CTX_set_info_callback(&context, [](const SSL* ssl, int where, int) {
    if ((where & SSL_CB_LOOP) != 0 && SSL_get_state(ssl) == TLS_ST_SR_CLNT_HELLO) {
      handshake_began() = now();
    }
  });
  SSL_CTX_set_session_cache_mode(&context, SSL_SESS_CACHE_OFF);
  return SSL_CTX_set_num_tickets(&context, 0) == 1 && use_mutual_tls(context, checked);
}

}  // namespace

Result<std::unique_ptr<FleetLock>> FleetLock::start(const PlannerConfig& config,
                                                    const Credentials& credentials, Leader& leader,
                                                    nova::Api* nova) {
  auto server = std::make_unique<httplib::SSLServer>([&](SSL_CTX& context) {
    return require_certificates(context, credentials.context.current().get());
  });
  if (!server->is_valid()) return fail("setting up TLS for FleetLock: {}", openssl::take_error());
  server->new_task_queue = [] { return new httplib::ThreadPool(kThreads); };
  server->set_payload_max_length(4 * kKiB);
  server->set_keep_alive_max_count(1);
  server->set_tcp_nodelay(true);
  // httplib's default, SO_REUSEPORT, would let another cell's planner take a share of the requests.
  server->set_socket_options([](int socket) {
    const int on = 1;
    ::setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  });
  auto slots = std::make_shared<NovaSlots>(NovaSlots::max());
  const Leader::LookAtNova look = [nova, slots](const NovaLastLook& question) {
    return take_last_look(*nova, *slots, question);
  };
  auto grant_reboot = [&](Leader::Occasion occasion) {
    return [&leader, occasion, look](const Request& request, Response& response) {
      serve(request, response, [&](const std::string& host) {
        return leader.grant_reboot(host, request.get_header_value("pageferry-boot-id"),
                                   handshake_began(), occasion, look);
      });
    };
  };
  server->Post("/v1/pre-reboot", grant_reboot(Leader::Occasion::kAny));
  server->Post("/v1/rollout/pre-reboot", grant_reboot(Leader::Occasion::kOnlyInARollout));
  server->Post("/v1/nova/force-complete/([0-9a-f-]{36})",
               [nova, slots](const Request& request, Response& response) {
                 serve(request, response, [&](const std::string& /*host*/) {
                   return force_complete(nova, *slots, request);
                 });
               });
  server->Post("/v1/steady-state", [&leader](const Request& request, Response& response) {
    serve(request, response, [&](const std::string& host) {
      return leader.change([&](Cell& cell) { return cell.handle_steady(host, handshake_began()); });
    });
  });
  // gRPC takes this address for both families, where the kernel has IPv6. Hosts need both ports.
  // The kernel is asked first, since httplib 0.18 refuses every bind after one has failed.
  const bool hears_both =
      config.listen == "0.0.0.0" && Fd(::socket(AF_INET6, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!server->bind_to_port(hears_both ? "::" : config.listen, config.fleetlock_port)) {
    return fail_errno("listening on {}", join_host_port(config.listen, config.fleetlock_port));
  }
  return std::unique_ptr<FleetLock>(new FleetLock(std::move(server)));
}

FleetLock::FleetLock(std::unique_ptr<httplib::SSLServer> server)
    : server_(std::move(server)), thread_([this] { server_->listen_after_bind(); }) {
  // Until it runs, stop() would do nothing.
  while (!server_->is_running()) std::this_thread::sleep_for(1ms);
}

FleetLock::~FleetLock() { server_->stop(); }

}  // namespace pageferry::fleet

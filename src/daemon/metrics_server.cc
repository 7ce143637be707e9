#include "daemon/metrics_server.h"

#include <prometheus/text_serializer.h>
#include <sys/socket.h>

#include "daemon/gauges.h"
#include "daemon/log.h"
#include "net/tcp_socket.h"

namespace pageferry {
namespace {

constexpr Duration kPatience = 2s;
constexpr Duration kAcceptRetry = 100ms;
constexpr size_t kMaxRequestBytes = 8 * kKiB;

Result<Listener> listen_on(const std::string& listen, uint16_t default_port) {
  auto [host, port] = PF_TRY(parse_host_port(listen, default_port));
  return Listener::open(PF_TRY(Endpoint::resolve(host, port)), {});
}

std::string response(std::string_view status, std::string_view body) {
  return fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\n"
      "Content-Length: {}\r\nConnection: close\r\n\r\n{}",
      status, body.size(), body);
}

}  // namespace

std::unique_ptr<MetricsServer> MetricsServer::start(const std::string& listen,
                                                    uint16_t default_port, Collect collect) {
  if (listen.empty()) return nullptr;
  Result<Listener> listener = listen_on(listen, default_port);
  if (listener) {
    return std::unique_ptr<MetricsServer>(
        new MetricsServer(*std::move(listener), std::move(collect)));
  }
  log::error("cannot serve metrics", {{"error", listener.error().message}});
  return nullptr;
}

MetricsServer::MetricsServer(Listener listener, Collect collect)
    : listener_(std::move(listener)),
      collect_(std::move(collect)),
      thread_(&MetricsServer::accept_callers, this) {}

void MetricsServer::accept_callers() {
  while (await(listener_.fd(), POLLIN, kNever)) {
    Result<Fd> caller = listener_.accept();
    if (!caller) std::this_thread::sleep_for(kAcceptRetry);
    if (caller && *caller) serve(*caller);
  }
}

void MetricsServer::serve(const Fd& caller) {
  std::array<char, kMaxRequestBytes> buffer;
  std::string_view request;
  for (Instant deadline = now() + kPatience; !request.contains("\r\n\r\n");) {
    if (request.size() == buffer.size() || !await(caller.get(), POLLIN, deadline)) return;
    ssize_t count =
        ::recv(caller.get(), &buffer[request.size()], buffer.size() - request.size(), 0);
    if (count <= 0) return;
    request = {buffer.data(), request.size() + count};
  }

  std::string answer = respond(request);
  close_gracefully(caller);  // Or closing would drop what has yet to be sent.
  Instant deadline = now() + kPatience;
  for (std::string_view rest = answer; !rest.empty() && await(caller.get(), POLLOUT, deadline);) {
    ssize_t count = ::send(caller.get(), rest.data(), rest.size(), MSG_NOSIGNAL);
    if (count < 0) return;
    rest.remove_prefix(count);
  }
}

std::string MetricsServer::respond(std::string_view request) const {
  if (!request.starts_with("GET /metrics ") && !request.starts_with("GET /metrics?")) {
    return response("404 Not Found", "Only GET /metrics is served here.\n");
  }
  Gauges process;
  process.define("pageferry_build_info", "Always 1.")({{"version", PAGEFERRY_VERSION}}, 1);
  process.define("process_start_time_seconds", "When this process started.")(
      {}, to_seconds(started_.time_since_epoch()));
  prometheus::TextSerializer serializer;
  return response("200 OK",
                  serializer.Serialize(process.collect()) + serializer.Serialize(collect_()));
}

// Returns false if the deadline or the server's end comes first.
bool MetricsServer::await(int fd, short events, Instant deadline) const {
  pollfd fds[] = {{stopping_.fd(), POLLIN}, {fd, events}};
  while (fds[0].revents == 0 && fds[1].revents == 0 && now() < deadline) wait_for(fds, deadline);
  return fds[0].revents == 0 && fds[1].revents != 0;
}

}  // namespace pageferry

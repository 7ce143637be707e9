#include "net/listener.h"

namespace pageferry {

Result<Listener> Listener::open(const Endpoint& endpoint, const TcpOptions& options, Fd inherited) {
  if (inherited) return Listener(std::move(inherited), endpoint);
  constexpr int kBacklog = 4096;
  Fd fd = PF_TRY(open_tcp_socket(endpoint.family(), options));
  int on = 1;
  if (::setsockopt(fd.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) ||
      ::bind(fd.get(), endpoint.address(), endpoint.size()) || ::listen(fd.get(), kBacklog)) {
    std::error_code code(errno, std::generic_category());
    return fail("listening on {}: {}; choose an address of this host, and a port that is free",
                endpoint.to_string(), code.message());
  }
  Endpoint bound = PF_TRY(Endpoint::local_of(fd.get()));
  return Listener(std::move(fd), bound);
}

Result<> Listener::check(const Endpoint& endpoint) {
  PF_TRY(open(endpoint.with_port(0), {}));
  return {};
}

Result<Fd> Listener::accept() const {
  Fd fd(::accept4(fd_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  // Any other error belongs to a connection that has already gone.
  if (!fd && (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM)) {
    return fail_errno("accepting a connection");
  }
  return fd;
}

}  // namespace pageferry

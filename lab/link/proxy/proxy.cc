#include "link/proxy/proxy.h"

#include <sys/socket.h>

namespace pageferry::link {

Proxy::Proxy(const Options& options) : wires_(options.rate, options.delay, options.threads) {
  for (uint32_t index = 0; index < options.threads; ++index) {
    workers_.emplace_back(index, wires_, options);
  }
}

Result<uint16_t> Proxy::add_route(const Route& route) {
  Fd socket = PF_TRY(listen_on(route.listen));
  listeners_.push_back({route, std::move(socket), listeners_.size()});
  return port_of(listeners_.back().socket);
}

void Proxy::serve_until_readable(int fd) {
  std::vector<pollfd> fds;
  fds.reserve(listeners_.size() + 1);
  for (const Listener& listener : listeners_) fds.push_back({listener.socket.get(), POLLIN});
  fds.push_back({fd, POLLIN});
  while (fds.back().revents == 0) {
    wait_for(fds);
    for (size_t i = 0; i < listeners_.size(); ++i) {
      if (fds[i].revents != 0) accept(listeners_[i]);
    }
  }
}

// It takes all that wait, so that a fault also finds the connections made just before it. Each
// worker gets its share at once: on a crowded machine, a turn for each connection would fall ever
// further behind clients that give up and try again.
void Proxy::accept(Listener& listener) {
  constexpr int kFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
  std::vector<std::vector<Caller>> shares(workers_.size());
  while (Fd client{::accept4(listener.socket.get(), nullptr, nullptr, kFlags)}) {
    auto dial = std::make_shared<Dial>(listener.route.target, listener.last_dial);
    listener.last_dial = dial;
    shares[listener.next_worker++ % shares.size()].push_back({std::move(client), std::move(dial)});
  }
  for (size_t i = 0; i < shares.size(); ++i) {
    std::erase_if(lasting_faults_, [](const Fault& fault) { return fault.until <= now(); });
    workers_[i].adopt(listener.route, std::move(shares[i]), lasting_faults_);
  }
}

void Proxy::inject(const Fault& fault) {
  for (Worker& worker : workers_) worker.inject(fault);
  if (fault.until > now()) lasting_faults_.push_back(fault);
}

Errors Proxy::errors() {
  Errors sum;
  for (Worker& worker : workers_) worker.add_errors_to(sum);
  return sum;
}

void Proxy::forget_errors() {
  for (Worker& worker : workers_) worker.forget_errors();
}

}  // namespace pageferry::link

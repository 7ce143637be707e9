#pragma once

#include <functional>
#include <list>
#include <thread>

#include "agent/host/host.h"
#include "agent/migration/connection.h"
#include "net/listener.h"

namespace pageferry {

// Listens on both ports, and sees each connection through its handshake and its Hello. One thread
// does it all, and holds a bounded number of connections: a flood pushes out those that have come
// least far, and never touches one that a migration has taken.
class Acceptor {
 public:
  // Takes the connection and returns nothing, or leaves it and returns a last frame for the peer.
  // If it leaves it and returns nothing, it is asked again shortly. It passes slow work to
  // `helpers`, which end before the Acceptor does.
  using Route = std::function<std::optional<wire::Frame>(Greeted& greeted, ThreadGroup& helpers)>;

  Acceptor(const Host& host, Route route, Acquaintance knows, std::vector<Listener> listeners);
  ~Acceptor();

 private:
  struct Caller {
    std::unique_ptr<Connection> connection;
    Instant deadline;
    bool authenticated = false;
    bool answered = false;
    std::optional<wire::Hello> hello;  // One that has yet to be routed.
  };

  void run();
  void accept(const Listener& listener);
  bool attend(Caller& caller);
  Result<bool> advance(Caller& caller);

  const Host& host_;
  const Route route_;
  const Acquaintance knows_;
  const std::vector<Listener> listeners_;
  std::list<Caller> callers_;  // Oldest first.
  Instant next_complaint_;
  EventFd stop_;
  ThreadGroup helpers_;
  std::jthread thread_;
};

}  // namespace pageferry

#pragma once

#include <deque>
#include <vector>

#include "link/link.h"
#include "link/proxy/worker.h"

namespace pageferry::link {

// The link as a TCP proxy. The caller's thread accepts connections and deals them out to workers.
class Proxy : public Link {
 public:
  explicit Proxy(const Options& options);

  // Listens for a route, and returns the port.
  Result<uint16_t> add_route(const Route& route);

  void serve_until_readable(int fd) override;
  void inject(const Fault& fault) override;
  void throttle(Rate rate, Window during) override { wires_.throttle(rate, during); }
  Meter meter() override { return wires_.meter(); }
  Errors errors() override;
  void forget_errors() override;
  Losses losses() override { return {}; }

 private:
  struct Listener {
    Route route;
    Fd socket;
    size_t next_worker = 0;
    std::weak_ptr<Dial> last_dial = {};
  };

  void accept(Listener& listener);

  Wires wires_;
  std::deque<Worker> workers_;
  std::vector<Listener> listeners_;
  std::vector<Fault> lasting_faults_;
};

}  // namespace pageferry::link

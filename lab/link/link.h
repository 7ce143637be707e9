#pragma once

#include <deque>
#include <vector>

#include "link/worker.h"

namespace pageferry::link {

// The whole emulator. The caller's thread accepts connections and deals them out to the workers.
class Link {
 public:
  struct Options {
    Rate rate;
    Duration delay;
    uint32_t threads = 1;
    bool spin = false;
  };

  explicit Link(const Options& options);

  // Listens for a route, and returns the port.
  Result<uint16_t> add_route(const Route& route);

  // Accepts connections until `fd` can be read.
  void accept_until_readable(int fd);

  void inject(const Fault& fault);
  void throttle(Rate rate, Window during) { wires_.throttle(rate, during); }

  Meter meter() { return wires_.meter(); }
  Errors errors();
  Instant started() const { return started_; }

 private:
  struct Listener {
    Route route;
    Fd socket;
    size_t next_worker = 0;
  };

  void accept(Listener& listener);

  const Instant started_ = now();
  Wires wires_;
  std::deque<Worker> workers_;
  std::vector<Listener> listeners_;
  std::vector<Fault> lasting_faults_;
};

}  // namespace pageferry::link

#pragma once

#include "link/fault.h"
#include "link/lateness.h"
#include "link/meter.h"
#include "os/wait.h"

namespace pageferry::link {

// Either kind of emulator, as its commands see it. One thread calls it.
class Link {
 public:
  struct Options {
    Rate rate;
    Duration delay;
    uint32_t threads = 1;
    bool spin = false;
  };

  // In packets of at most 1500 bytes, over both directions.
  struct Losses {
    uint64_t dropped = 0;  // The mover's that did not fit in the buffer.
    uint64_t lost = 0;     // The mover's that were lost at random.
    uint64_t tenant_dropped = 0;
  };

  virtual ~Link() = default;

  // Does what the link needs of the caller's thread, until `fd` can be read.
  virtual void serve_until_readable(int fd) = 0;

  virtual void inject(const Fault& fault) = 0;
  virtual void throttle(Rate rate, Window during) = 0;

  // A copy of the forward direction's record. The link waits while it is made.
  virtual Meter meter() = 0;
  virtual Errors errors() = 0;
  virtual void forget_errors() = 0;
  virtual Losses losses() = 0;
  Instant started() const { return started_; }

 private:
  const Instant started_ = now();
};

}  // namespace pageferry::link

#pragma once

#include <ctime>
#include <optional>

#include "os/fd.h"

namespace pageferry {

// The last close of a socket waits for as long as its SO_LINGER says. A local caller can pass us
// such a socket, or leave one queued on its connection, and so choose how long our close takes.
//
// While this lives, its thread keeps getting a SIGURG, which ends that wait and does nothing else.
// So make no call meanwhile that is meant to wait. It is not for code that runs inside a VMM.
class Impatience {
 public:
  Impatience();
  ~Impatience();
  Impatience(const Impatience&) = delete;
  Impatience& operator=(const Impatience&) = delete;

 private:
  std::optional<timer_t> timer_;
};

// For a connection of a local caller.
void close_promptly(Fd connection);

}  // namespace pageferry

#pragma once

#include <memory>
#include <mutex>

#include "link/sockets.h"

namespace pageferry::link {

// The call to its target that a new connection has yet to make. Those of one route are made in
// order, whichever worker gets to its own first: a real link keeps the order of handshakes, and
// QEMU 7.2 tells its channels apart by nothing else.
class Dial {
 public:
  Dial(const sockaddr_in& target, std::weak_ptr<Dial> earlier);

  // Connects, after the earlier ones that are still wanted. Call it once.
  Result<Fd> take_socket();

 private:
  void connect();

  const sockaddr_in target_;
  const std::weak_ptr<Dial> earlier_;
  std::once_flag connected_;
  Result<Fd> socket_ = Fd();
};

// A connection that has just been accepted.
struct Caller {
  Fd socket;
  std::shared_ptr<Dial> dial;
};

}  // namespace pageferry::link

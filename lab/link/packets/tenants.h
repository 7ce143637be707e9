#pragma once

#include <thread>
#include <vector>

#include "os/fd.h"

namespace pageferry::link {

// Cubic flows that send flat out, for as long as this lives.
class Tenants {
 public:
  // Each of `senders` is connecting to `listener`.
  Tenants(Fd listener, std::vector<Fd> senders);

 private:
  std::jthread receiving_;
  std::jthread sending_;
};

}  // namespace pageferry::link

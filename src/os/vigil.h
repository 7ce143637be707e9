#pragma once

#include "base/result.h"
#include "os/fd.h"

namespace pageferry {

// While any Vigil lives, the idle cores of this machine sleep only so lightly that they wake at
// once. A core that is deeply asleep takes hundreds of microseconds to run a thread, and one that a
// hypervisor has put to sleep sometimes takes milliseconds.
//
// It costs power, and takes no time from any thread. It ends with the process, however that ends.
class Vigil {
 public:
  static constexpr char kDevice[] = "/dev/cpu_dma_latency";

  static Result<Vigil> begin();

 private:
  explicit Vigil(Fd request) : request_(std::move(request)) {}

  Fd request_;
};

}  // namespace pageferry

#pragma once

#include <functional>
#include <future>

#include "base/result.h"
#include "base/units.h"

namespace pageferry::qemu {

// Makes a check that may hang, such as on QEMU's main loop, and that only
// spares trouble which a later step would find too. It is for one thread at a time.
class Errand {
 public:
  // Runs `check` on a thread of that name, and returns its failure. Returns success if it has not
  // ended within `patience`, if an earlier one still runs, or if no thread can be had. So `check`
  // may outlive this call.
  Result<> object_in_time(const char* name, Duration patience,
                          std::move_only_function<Result<>()> check);

 private:
  std::future<Result<>> under_way_;
};

}  // namespace pageferry::qemu

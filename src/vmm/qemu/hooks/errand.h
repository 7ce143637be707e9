#pragma once

#include <functional>
#include <future>
#include <optional>

#include "base/result.h"
#include "base/units.h"

namespace pageferry::qemu {

// Makes a check that may hang, such as on QEMU's main loop, and that only
// spares trouble which a later step would find too. It is for one thread at a time.
class Errand {
 public:
  // Runs `check` on a thread of that name, and returns its result. If an earlier check still
  // runs, it waits for that one instead. Returns nothing if the check has not ended within
  // `patience`, or if no thread can be had. So `check` may outlive this call.
  std::optional<Result<>> run_in_time(const char* name, Duration patience,
                                      std::move_only_function<Result<>()> check);

 private:
  std::future<Result<>> under_way_;
};

}  // namespace pageferry::qemu

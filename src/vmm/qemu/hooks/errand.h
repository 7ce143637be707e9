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
  // Runs `check` on a thread of that name, unless an earlier check still runs.
  void begin(const char* name, std::move_only_function<Result<>()> check);
  // Returns the result of the check that begin() has started or found. Returns nothing if that has
  // not ended by the deadline, or if no thread could be had.
  std::optional<Result<>> await(Instant deadline);

 private:
  std::future<Result<>> under_way_;
};

}  // namespace pageferry::qemu

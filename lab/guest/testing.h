#pragma once

#include <fmt/core.h>

#include <thread>

#include "guest/workload.h"
#include "os/wait.h"

namespace pageferry::guest {

// A VM of 8 MiB on small pages. `groups` is the inside of its JSON list.
inline Workload small_workload(std::string_view groups, uint64_t seed = 1) {
  std::string vm = fmt::format(R"({{"memory":"8MiB","page_size":"4KiB","groups":[{}]}})", groups);
  return parse_workload(vm, "", seed).value();
}

inline bool always_here(const void*) { return true; }

// Says whether `condition` came true within a generous time.
[[nodiscard]] bool eventually(auto condition) {
  for (Instant deadline = now() + 30s; now() < deadline; std::this_thread::sleep_for(1ms)) {
    if (condition()) return true;
  }
  return false;
}

}  // namespace pageferry::guest

#pragma once

#include <fmt/core.h>

#include "os/scratch_dir.h"

namespace pageferry {

// For tests: gives a make-believe root a pool of 1 GiB pages.
inline void fake_pool(const ScratchDir& root, int total, int free, int reserved) {
  for (auto [name, pages] : {std::pair("nr", total), {"free", free}, {"resv", reserved}}) {
    root.write(fmt::format("sys/kernel/mm/hugepages/hugepages-1048576kB/{}_hugepages", name),
               std::to_string(pages));
  }
}

}  // namespace pageferry

#pragma once

#include <initializer_list>
#include <span>
#include <string>
#include <string_view>

#include "vmm/qemu/hooks/monitor.h"

namespace pageferry::qemu {

// What `query-version` says.
struct Build {
  int64_t major = 0;
  int64_t minor = 0;
  int64_t micro = 0;
  std::string package;

  // As in "8.2.2 (Debian 1:8.2.2+ds-0ubuntu1.4)".
  std::string name() const;
  // Whether it is of one of these releases, such as "7.2", as upstream has released it or as Debian
  // builds it.
  bool is_among(std::span<const std::string_view> releases) const;
};

// Some hooks rest on what was read in QEMU's sources. This fails unless QEMU's build is among the
// `known`. The error begins with `what`.
Result<> check_build(Monitor& monitor, std::initializer_list<std::string_view> known,
                     std::string_view what);

}  // namespace pageferry::qemu

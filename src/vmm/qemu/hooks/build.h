#pragma once

#include <initializer_list>
#include <string_view>

#include "vmm/qemu/hooks/monitor.h"

namespace pageferry::qemu {

// Some hooks rest on what was read in QEMU's sources. This fails unless QEMU is of one of the
// `known` releases, such as "7.2", as upstream has released it or as Debian builds it. The error
// begins with `what`.
Result<> check_build(Monitor& monitor, std::initializer_list<std::string_view> known,
                     std::string_view what);

}  // namespace pageferry::qemu

#include "vmm/qemu/hooks/build.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace pageferry::qemu {

// Of builds with patches of their own, only Debian's were tested.
Result<> check_build(Monitor& monitor, std::initializer_list<std::string_view> known,
                     std::string_view what) {
  constexpr int kFirstSnapshot = 50;  // On the way to the next release.
  Json version = PF_TRY(monitor.execute("query-version"));
  const Json& numbers = version["qemu"];
  const int micro = numbers.value("micro", kFirstSnapshot);
  const std::string name =
      fmt::format("{}.{}", numbers.value("major", 0), numbers.value("minor", 0));
  const std::string build = version.value("package", "");
  const bool is_upstreams = build.empty() || build == fmt::format("v{}.{}", name, micro);
  const bool is_debians = build.starts_with("Debian ") && !build.contains("ubuntu");
  if (std::ranges::count(known, name) > 0 && micro < kFirstSnapshot && (is_upstreams || is_debians))
    return {};
  return fail(
      "{} of QEMU {}.{}{} is not known to be safe; that of {} is, as released or as Debian builds "
      "it",
      what, name, micro, build.empty() ? "" : " (" + build + ")", fmt::join(known, ", "));
}

}  // namespace pageferry::qemu

#include "vmm/qemu/hooks/build.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace pageferry::qemu {

std::string Build::name() const {
  return fmt::format("{}.{}.{}{}", major, minor, micro,
                     package.empty() ? "" : " (" + package + ")");
}

// Of builds with patches of their own, only Debian's were tested.
bool Build::is_among(std::span<const std::string_view> releases) const {
  constexpr int kFirstSnapshot = 50;  // On the way to the next release.
  const std::string release = fmt::format("{}.{}", major, minor);
  const bool is_upstreams = package.empty() || package == fmt::format("v{}.{}", release, micro);
  const bool is_debians = package.starts_with("Debian ") && !package.contains("ubuntu");
  return std::ranges::count(releases, release) > 0 && micro < kFirstSnapshot &&
         (is_upstreams || is_debians);
}

Result<> check_build(Monitor& monitor, std::initializer_list<std::string_view> known,
                     std::string_view what) {
  Json version = PF_TRY(monitor.execute("query-version"));
  const Json& numbers = version["qemu"];
  const Build build{numbers.value("major", 0), numbers.value("minor", 0),
                    numbers.value("micro", INT32_MAX), version.value("package", "")};
  if (build.is_among(known)) return {};
  return fail(
      "{} of QEMU {} is not known to be safe; that of {} is, as released or as Debian builds it",
      what, build.name(), fmt::join(known, ", "));
}

}  // namespace pageferry::qemu

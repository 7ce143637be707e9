#include "base/vm_spec.h"

#include <algorithm>
#include <cctype>

#include "base/limits.h"

namespace pageferry {

using enum Error::Kind;

Result<> validate_vm_name(std::string_view name) {
  auto plain = [](unsigned char c) { return c < 128 && std::isalnum(c) != 0; };
  auto allowed = [&](char c) { return plain(c) || c == '.' || c == '_' || c == '-'; };
  if (name.empty() || name.size() > kMaxNameBytes || !plain(name.front()) ||
      !std::ranges::all_of(name, allowed)) {
    return fail(kInvalid,
                "a VM's name is 1 to {} of [A-Za-z0-9._-], and starts with a letter or digit",
                kMaxNameBytes);
  }
  return {};
}

Result<> validate_shapes(std::span<const RegionShape> shapes) {
  if (shapes.empty() || shapes.size() > kMaxRegions) {
    return fail(kInvalid, "a VM has 1 to {} regions, not {}", kMaxRegions, shapes.size());
  }
  uint64_t total = 0;
  for (auto [bytes, page_bytes] : shapes) {
    if (page_bytes != 4 * kKiB && page_bytes != 2 * kMiB && page_bytes != kGiB) {
      return fail(kInvalid, "pages are 4 KiB, 2 MiB or 1 GiB, not {} bytes", page_bytes);
    }
    if (bytes == 0 || bytes % page_bytes != 0) {
      return fail(kInvalid, "a region of {} bytes is not a whole number of {} pages", bytes,
                  format_size(page_bytes));
    }
    if (bytes > kMaxVmBytes - total) {
      return fail(kInvalid, "a VM has at most {}", format_size(kMaxVmBytes));
    }
    total += bytes;
  }
  return {};
}

std::string describe(std::span<const RegionShape> shapes) {
  std::string text;
  for (auto [bytes, page_bytes] : shapes) {
    text += fmt::format("{}{} on {} pages", text.empty() ? "" : " + ", format_size(bytes),
                        format_size(page_bytes));
  }
  return text;
}

}  // namespace pageferry

#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"

namespace pageferry {

// What both hosts must agree on about one region of guest memory.
struct RegionShape {
  uint64_t bytes = 0;
  uint64_t page_bytes = 0;

  bool operator==(const RegionShape&) const = default;
};

// A run of bytes inside one region of guest memory.
struct Extent {
  size_t region = 0;
  uint64_t offset = 0;
  uint64_t bytes = 0;

  bool operator==(const Extent&) const = default;
};

// How a VMM says that its VM has no fence for lack of a writable disk. Agents compare the text.
inline constexpr std::string_view kNoDiskToFence =
    "it has no disk image, and there is no fence directory";

// Names and shapes come from VMMs and peers. These accept only what is within limits.h, and a name
// only if it is safe in a path, an argument or a log.
Result<> validate_vm_name(std::string_view name);
Result<> validate_shapes(std::span<const RegionShape> shapes);

// "16.0 GiB on 2.00 MiB pages + ..."
std::string describe(std::span<const RegionShape> shapes);

}  // namespace pageferry

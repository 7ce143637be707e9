#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "base/units.h"

namespace pageferry {

// For a host whose interfaces do not tell their speed.
inline constexpr Rate kUsualLinkRate = Rate::gbit(25);

// The names of the interfaces that an agent is reached on if it listens on `listen`.
std::vector<std::string> interfaces_for(const std::string& listen);

// The default of link.rate: the TCP payload that these interfaces carry. A bond, a VLAN or a bridge
// counts as its fastest port, and one with no hardware under it does not count. If they differ we
// cannot know which the moves will use, so it is the nearest to kUsualLinkRate within their range.
Rate rate_of(std::span<const std::string> interfaces,
             const std::filesystem::path& net = "/sys/class/net");

}  // namespace pageferry

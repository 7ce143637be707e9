#pragma once

#include <set>
#include <string>
#include <string_view>

#include "base/result.h"

// Which of a host's cores are for its VMs alone.
namespace pageferry::cli {

using Cores = std::set<unsigned>;

// Reads a list as the kernel or Nova writes it, such as "4-12, ^8, 15". It may be empty.
Result<Cores> parse_cores(std::string_view text);
// Writes one as threads.cpus has it.
std::string format_cores(const Cores& cores);

// The cores to which this file of Nova's has vCPUs pinned.
Result<Cores> dedicated_by_nova(std::string_view nova_conf);

}  // namespace pageferry::cli

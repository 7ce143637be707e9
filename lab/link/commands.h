#pragma once

#include <string>
#include <string_view>

#include "link/link.h"

namespace pageferry::link {

// Carries out one JSON command of README.md, and returns the reply, which has no newline in it.
std::string execute(Link& link, std::string_view line);

}  // namespace pageferry::link

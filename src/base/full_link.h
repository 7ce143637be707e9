#pragma once

namespace pageferry {

// One move nearly fills a link, and a second covers its gaps. More only cost cores. So an agent
// lets this many copy at once, and a planner hurries this many for a deadline.
inline constexpr int kMovesToFillALink = 2;

}  // namespace pageferry

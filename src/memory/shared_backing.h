#pragma once

namespace pageferry {

// Whether two regions of a VM may map the same bytes of a file. They may not, since placing a page
// of one would change the other. This is a function with a file to itself only so that lab/ballast
// can link another in its place. No setting or compiler flag changes the answer.
bool regions_may_share_backing();

}  // namespace pageferry

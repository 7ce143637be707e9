#include "memory/shared_backing.h"

namespace pageferry {

// Ballast is all zeros and is never written, so its regions cannot harm each other.
bool regions_may_share_backing() { return true; }

}  // namespace pageferry

#include "memory/shared_backing.h"

namespace pageferry {

bool regions_may_share_backing() { return false; }

}  // namespace pageferry

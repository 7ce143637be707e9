#pragma once

#include <string>

#include "base/result.h"

namespace pageferry::fence {

// $PAGEFERRY_FENCE, or else /var/lib/pageferry-fence if that is there. Otherwise it is empty.
std::string find_directory();

// Fails with kNotFound if that file is in the usual directory while nothing is mounted there. No
// other host would see its mark. A directory that $PAGEFERRY_FENCE names is taken as it is.
Result<> check_is_mounted(const std::string& own_file);

}  // namespace pageferry::fence

#include "base/throttle.h"

#include <algorithm>
#include <vector>

namespace pageferry {

Rate limit_for_each(std::span<const Rate> lately, Rate total) {
  if (lately.empty()) return total;
  std::vector<Rate> rates(lately.begin(), lately.end());
  std::ranges::sort(rates);
  // A vCPU that has been held back would write more if it could, so the heaviest share whatever the
  // others leave.
  Rate heavy = rates.back() * 0.5;
  double left = total.bytes_per_second;
  auto vcpu = rates.begin();
  auto equal_share = [&] { return Rate{left / static_cast<double>(rates.end() - vcpu)}; };
  for (; *vcpu < std::min(heavy, equal_share()); ++vcpu) left -= vcpu->bytes_per_second;
  return equal_share();
}

}  // namespace pageferry

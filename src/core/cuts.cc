#include "core/cuts.h"

#include <algorithm>
#include <utility>

namespace pageferry {

void Cuts::handle_missing(Channel channel, size_t lanes, Instant now) {
  std::optional<size_t>& open = open_[std::to_underlying(channel)];
  if (lanes == 0) {
    if (open) cuts_[*open].until = now;
    return open.reset();
  }
  if (!open) {
    auto length = [](const Cut& cut) { return cut.until - cut.from; };
    open = size_ < kKept ? size_++ : std::ranges::min_element(cuts_, {}, length) - cuts_.begin();
    cuts_[*open] = {.channel = channel, .from = now};
  }
  cuts_[*open].lanes = std::max(cuts_[*open].lanes, lanes);
}

}  // namespace pageferry

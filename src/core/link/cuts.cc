#include "core/link/cuts.h"

#include <algorithm>
#include <utility>

namespace pageferry {

void Cuts::handle_missing(Channel channel, size_t lanes, Instant now) {
  std::optional<size_t>& open = open_[std::to_underlying(channel)];
  size_t before = std::exchange(missing_[std::to_underlying(channel)], lanes);
  if (lanes == before) return;
  if (lanes < before) {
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

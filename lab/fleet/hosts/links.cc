#include "fleet/hosts/links.h"

#include "fleet/hosts/host.h"

namespace pageferry::hosts {

void Links::start(Host& from, Host& to, std::string vm, uint64_t bytes) {
  transfers_.push_back({&from, &to, std::move(vm), static_cast<double>(bytes)});
}

void Links::advance(Duration time) {
  double link_bytes = to_seconds(time) * speedup_ * kRate.bytes_per_second;
  for (Transfer& t : transfers_) {
    t.sent += link_bytes / static_cast<double>(std::max({t.from->moves(), t.to->moves(), 1UL}));
  }
  transfers_.remove_if([](Transfer& t) {
    if (t.sent >= t.bytes && !std::exchange(t.handed_over, true)) {
      t.from->hand_over(t.vm);
      t.to->hand_over(t.vm);
    }
    if (t.sent < 1.5 * t.bytes) return false;
    t.to->complete(t.vm);
    t.from->complete(t.vm);
    return true;
  });
}

}  // namespace pageferry::hosts

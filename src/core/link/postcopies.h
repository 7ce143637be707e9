#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/units.h"

namespace pageferry {

// The migrations on one host's link whose VMs are paused or in postcopy. Others put off their own
// switchover for them, since two VMs that share the link each wait twice as long for their memory.
template <typename Key>
class Postcopies {
 public:
  // One that has got no further for this long is stuck or gone, and nobody waits for it.
  static constexpr Duration kStuck = 500ms;

  void handle_progress(Key key, uint64_t remaining_bytes, Instant now) {
    auto known = std::ranges::find(entries_, key, &Entry::key);
    if (known != entries_.end() && known->remaining_bytes == remaining_bytes) return;
    std::erase_if(entries_, [&](const Entry& entry) { return entry.key == key; });
    if (remaining_bytes > 0) entries_.push_back({key, remaining_bytes, now});
  }
  void forget(Key key) { handle_progress(key, 0, {}); }

  bool empty() const { return entries_.empty(); }
  bool has_other_than(Key key, Instant now) const {
    return std::ranges::any_of(entries_, [&](const Entry& entry) {
      return entry.key != key && now < entry.time + kStuck;
    });
  }

 private:
  struct Entry {
    Key key;
    uint64_t remaining_bytes;
    Instant time;  // When that last changed.
  };

  std::vector<Entry> entries_;
};

}  // namespace pageferry

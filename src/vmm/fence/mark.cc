#include "vmm/fence/mark.h"

#include <algorithm>
#include <cstring>
#include <type_traits>

namespace pageferry::fence {

static_assert(std::has_unique_object_representations_v<Mark> && sizeof(Mark) == 776);

Mark Mark::parse(std::span<const std::byte> bytes) {
  Mark found;
  if (bytes.size() == sizeof found) std::memcpy(&found, bytes.data(), sizeof found);
  return found.format_ == Mark().format_ ? found : Mark();
}

// Two pauses can have the same state, as of a VM that is moved twice while it stands still. A
// destination then has the later.
size_t Mark::find(uint32_t vm, Copy copy) const {
  auto is_it = [&](const Pause& one) {
    return copy && one.vm == vm &&
           (copy.pause != 0 ? one.pause == copy.pause : one.digest == copy.digest);
  };
  return std::ranges::find_if(pauses_, is_it) - pauses_.begin();
}

bool Mark::is_stale(uint32_t vm, Copy copy, bool was_named) const {
  if (size_t at = find(vm, copy); at < kPauses) return pauses_[at].has_run_since != 0;
  return was_named && std::ranges::count(pauses_, vm, &Pause::vm) == kPauses;
}

void Mark::note_pause(uint32_t vm, Copy copy) {
  if (size_t at = find(vm, copy); at < kPauses) {
    pauses_[at].digest = copy.digest;
    return;
  }
  std::shift_right(pauses_.begin(), pauses_.end(), 1);
  pauses_.front() = {.pause = copy.pause, .digest = copy.digest, .vm = vm};
}

void Mark::note_run(uint32_t vm, Copy from) {
  // Its source may keep no fence, and can still send the same state elsewhere.
  if (from.digest != 0 && !names(vm, from)) note_pause(vm, from);
  for (Pause& one : pauses_) {
    if (one.vm == vm) one.has_run_since = 1;
  }
}

}  // namespace pageferry::fence

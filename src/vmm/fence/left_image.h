#pragma once

#include <future>
#include <memory>

#include "vmm/fence/mark_store.h"

namespace pageferry::fence {

// Calls Mark::note_left() on an image that the VM no longer uses, as after a mirror. A boot on that
// image then knows that its mark cannot show whether the VM runs.
//
// The write has a thread of its own, since an image is often left because its storage fails. A file
// is tried until its storage is back. The result is ready after the first try. Nothing is written
// unless the VM's latest copy is still the one in `last_seen`.
std::shared_future<void> mark_as_left(std::shared_ptr<MarkStore> image, uint32_t vm,
                                      const Mark& last_seen);

}  // namespace pageferry::fence

#pragma once

#include <string>

#include "vmm/fence/mark.h"

namespace pageferry::fence {

// Calls Mark::note_left() on an image file that the VM no longer uses, as after a mirror. A boot on
// that image then knows that its mark cannot show whether the VM runs.
//
// The write has a thread of its own and may fail silently, since an image is often left because its
// storage fails. Nothing is written unless the VM's latest copy is still the one in `last_seen`.
void mark_as_left(const std::string& path, uint32_t vm, const Mark& last_seen);

}  // namespace pageferry::fence

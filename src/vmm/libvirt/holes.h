#pragma once

#include <sys/types.h>

#include "base/result.h"

// Holes in the files that stand for a domain's private memory.
namespace pageferry::libvirt {

// Of a transparent huge page, which tmpfs allocates and frees as one.
inline constexpr off_t kHugePageBytes = 2 << 20;

// The first offset from `from` on that is no hole, or `limit` if there is none before it.
off_t next_data(int file, off_t from, off_t limit);

// For tmpfs. Linux cannot split a huge page while anything holds it, and then only zeroes the part
// that is punched. This leaves a hole even so. Nothing else may use the file's memory meanwhile.
Result<> punch_exactly(int file, off_t start, off_t end);

// For hugetlbfs. Linux gives a page that is punched out of a shared file back to the host's pool.
// This reserves each again at once, and returns false if another process was quicker.
Result<bool> punch_and_reserve(int file, off_t start, off_t end, off_t page_bytes);

// Whether QEMU's own migration is bringing the VM, with postcopy permitted. That tells by the holes
// which pages it lacks. It is true if QEMU does not say.
bool awaits_postcopy();
// Whether it is also still discarding pages, which is before the guest may run.
bool prepares_for_postcopy();

}  // namespace pageferry::libvirt

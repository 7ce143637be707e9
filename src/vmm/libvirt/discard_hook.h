#pragma once

#include <string>

// QEMU discards guest memory with fallocate64(), which the adapter stands in for. Private memory
// always gets its hole, and keeps its reservation of huge pages. The hook gives both to the
// backends that the emulator has shared, and passes every other call on.
namespace pageferry::libvirt {

// Says whether the backend with this id is one of those. Any thread may call it.
void discard_as_private(const std::string& id, bool is_shared_by_us);

}  // namespace pageferry::libvirt

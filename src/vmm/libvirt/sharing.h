#pragma once

#include <span>
#include <string>

#include "vmm/libvirt/qmp.h"

// Gives a domain shared memory where libvirt asks for private, so that the agent can reach it.
// Each backend keeps its name and size, so QEMU's stream is the same, and the domain can still come
// from and go to a host without pageferry.
namespace pageferry::libvirt {

// An operator mounts a tmpfs here to have memory on small pages shared too, from a domain's next
// start or arrival. Then every ordinary domain moves on pageferry. It is off because KSM merges no
// shared memory. Mount it on hosts that do without KSM. See
// journal/decisions/sharing-private-memory.md.
inline constexpr const char* kSmallPagesFolder = "/var/lib/pageferry-memory";

// Whether this process can use that tmpfs. One with a size is passed over, since a guest would
// crash when that is full.
bool shares_small_pages();

// Takes the options of one of QEMU's objects. Returns false if it is memory that stays private.
bool share_backend(Json& object, bool also_small_pages);

// Shares all memory on a command line. It changes nothing, and returns false, if all is shared
// already, or if pageferry could not carry the domain even so.
bool share_memory(std::span<std::string> command, bool also_small_pages);

}  // namespace pageferry::libvirt

#pragma once

#include <span>
#include <string>

#include "base/result.h"
#include "vmm/libvirt/qmp.h"

// Gives a domain shared memory where libvirt asks for private, so that the agent can reach it.
// Each backend keeps its name and size, so QEMU's stream is the same, and the domain can still come
// from and go to a host without pageferry. See journal/decisions/sharing-private-memory.md.
namespace pageferry::libvirt {

// The package mounts a tmpfs with transparent huge pages here, for memory on small pages.
inline constexpr const char* kSmallPagesFolder = "/run/pageferry.memory";

// What decides whether small pages are shared on a host.
struct SmallPages {
  // This process can make files in that tmpfs, and it has no size at which a guest would crash.
  bool has_folder = false;
  bool runs_ksm = false;  // It merges no shared memory.
  // To read an untouched page of shared memory is to allocate it, as QEMU's own migration does.
  uint64_t available_bytes = 0;

  static SmallPages of_this_host();
};

// Shares all memory on a command line. Returns false, and changes nothing, if all is shared already
// or if pageferry could not carry the domain even so. Fails, with the reason, if some memory has to
// stay private.
Result<bool> share_memory(std::span<std::string> command, SmallPages host);

// Takes the options of one of QEMU's objects. Fails if it is memory that stays private.
Result<> share_backend(Json& object, SmallPages& host);

}  // namespace pageferry::libvirt

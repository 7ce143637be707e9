#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "vmm/libvirt/qmp.h"

// Gives a domain shared memory where libvirt asks for private, so that the agent can reach it.
// Each backend keeps its name and size, so QEMU's stream is the same, and the domain can still come
// from and go to a host without pageferry. See journal/decisions/sharing-private-memory.md.
namespace pageferry::libvirt {

// Small pages are shared only where the operator has enabled the package's tmpfs at this path. An
// ordinary domain then moves on pageferry. It is off because such memory has no zero page and is
// closed to KSM. Turn it on where the host has memory for all of its domains in full.
inline constexpr const char* kSmallPagesFolder = "/run/pageferry.memory";

// What decides whether small pages are shared on a host.
struct SmallPages {
  // This process can make files in that tmpfs, and it has no size at which a guest would crash.
  bool has_folder = false;
  bool runs_ksm = false;  // It merges no shared memory.
  // The kernel charges private memory as the domain starts, and tmpfs at each touch, which can
  // fail.
  bool forbids_overcommit = false;
  // To read an untouched page of shared memory is to allocate it, as QEMU's own migration does.
  uint64_t available_bytes = 0;
  // QEMU reads all memory for that before the proxy can give any back.
  bool loads_snapshot = false;

  static SmallPages of_this_host();
};

// Shares all memory on a command line. Returns the ids of the backends that it has changed: none if
// all is shared already, or if pageferry could not carry the domain even so. Fails, with the
// reason, if some memory has to stay private.
Result<std::vector<std::string>> share_memory(std::span<std::string> command, SmallPages host);

// Takes the options of one of QEMU's objects, from a command line or as it is plugged in. Returns
// whether it has changed them. Fails if it is memory that stays private.
Result<bool> share_backend(Json& object, SmallPages& host);

// The last release let a domain take a DIMM that is no multiple of 2 MiB, which QEMU refuses on
// private memory. This gives each such DIMM a memfd, so that the domain can arrive, be restored
// or load a snapshot.
void admit_odd_dimms(std::span<std::string> command);

}  // namespace pageferry::libvirt

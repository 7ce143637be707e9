#pragma once

#include <filesystem>
#include <set>
#include <vector>

#include "os/descriptor.h"

namespace pageferry::qemu {

// One line of /proc/PID/maps.
struct MapsEntry {
  uintptr_t start = 0;
  uint64_t bytes = 0;
  uint64_t offset = 0;
  FileId file;
  bool is_writable = false;
};

// The shared mappings of the process that has this folder in /proc, or none if we may not look.
std::vector<MapsEntry> shared_mappings_of(const std::filesystem::path& process);

// A store through another process's mapping leaves no mark in QEMU's dirty log. This fails if a
// process that we may look at has such a mapping of the bytes of a file that one of `ours` maps. An
// agent maps a running VM's memory only for reading. It also fails if the search does. A process
// that is hidden or stuck is left to the audit, since any tenant could be one.
Result<> check_no_other_writers(std::vector<MapsEntry> ours, const std::set<pid_t>& excused = {});

// The processes at the other ends of this one's Unix sockets.
std::set<pid_t> socket_peers();

}  // namespace pageferry::qemu

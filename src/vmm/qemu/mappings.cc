#include "vmm/qemu/mappings.h"

#include <sys/sysmacros.h>

#include <algorithm>
#include <fstream>
#include <sstream>

namespace pageferry::qemu {

namespace fs = std::filesystem;

std::vector<MapsEntry> mappings_of(const fs::path& process) {
  std::vector<MapsEntry> entries;
  std::ifstream maps(process / "maps");
  std::istringstream fields;
  for (std::string line; std::getline(maps, line);) {
    uint64_t start = 0, end = 0, offset = 0, inode = 0;
    unsigned major = 0, minor = 0;
    char mark = 0;
    std::string access;
    fields.clear();
    fields.str(line);
    fields >> std::hex >> start >> mark >> end >> access >> offset >> major >> mark >> minor >>
        std::dec >> inode;
    entries.push_back({.start = start,
                       .bytes = end - start,
                       .offset = offset,
                       .file = {makedev(major, minor), inode},
                       .writes_to_file = access.contains('w') && access.ends_with('s')});
  }
  return entries;
}

Result<> check_no_other_writers(const std::vector<MapsEntry>& ours) {
  auto writes_to_ours = [&](const MapsEntry& theirs) {
    return theirs.writes_to_file && std::ranges::any_of(ours, [&](const MapsEntry& own) {
             return own.file == theirs.file && own.offset < theirs.offset + theirs.bytes &&
                    theirs.offset < own.offset + own.bytes;
           });
  };
  std::error_code error;
  const fs::path self = fs::read_symlink("/proc/self", error);
  for (fs::directory_iterator entry("/proc", error), end; entry != end; entry.increment(error)) {
    const std::string pid = entry->path().filename();
    if (self.empty() || pid == self || pid.find_first_not_of("0123456789") != std::string::npos)
      continue;
    if (std::ranges::any_of(mappings_of(entry->path()), writes_to_ours))
      return fail("process {} has mapped guest memory, and its writes would not be logged", pid);
  }
  return {};
}

}  // namespace pageferry::qemu

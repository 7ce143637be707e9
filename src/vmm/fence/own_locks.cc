#include "vmm/fence/own_locks.h"

#include <sys/stat.h>

#include <filesystem>
#include <fstream>
#include <sstream>

namespace pageferry::fence {

// A lock's line ends in "MAJOR:MINOR:INODE FIRST LAST". That device need not be the one of stat().
std::set<off_t> own_locks_on(const Fd& file) {
  std::set<off_t> starts;
  struct stat about{};
  if (::fstat(file.get(), &about) != 0) return starts;
  std::error_code error;
  for (std::filesystem::directory_iterator it("/proc/self/fdinfo", error), end; it != end;
       it.increment(error)) {
    std::ifstream info(it->path());
    for (std::string line; std::getline(info, line);) {
      if (!line.starts_with("lock:")) continue;
      ino_t inode = 0;
      off_t start = 0;
      std::istringstream(line.substr(line.rfind(':') + 1)) >> inode >> start;
      if (inode == about.st_ino) starts.insert(start);
    }
  }
  return starts;
}

}  // namespace pageferry::fence

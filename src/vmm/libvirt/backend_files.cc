#include "vmm/libvirt/backend_files.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>

#include "vmm/qemu/hooks/mappings.h"

namespace pageferry::libvirt {

std::vector<BackendFile> find_backends_on_tmpfs() {
  namespace fs = std::filesystem;
  const std::vector<qemu::MapsEntry> mappings = qemu::shared_mappings_of("/proc/self");
  std::vector<BackendFile> files;
  std::error_code error, ignored;
  for (fs::directory_iterator entry("/proc/self/fd", error), end; entry != end;
       entry.increment(error)) {
    // The name comes first, since any other question could wait for a disk's server.
    if (!fs::read_symlink(*entry, ignored).native().contains("/qemu_back_mem.")) continue;
    const int descriptor = std::stoi(entry->path().filename());
    struct stat file{};
    struct statfs system{};
    if (::fstat(descriptor, &file) != 0 || ::fstatfs(descriptor, &system) != 0) continue;
    const FileId id{file.st_dev, file.st_ino};
    const auto mapping = std::ranges::find_if(
        mappings, [&](const qemu::MapsEntry& each) { return each.file == id && each.is_writable; });
    if (system.f_type == TMPFS_MAGIC && mapping != mappings.end() &&
        std::ranges::count(files, id, &BackendFile::id) == 0)
      files.push_back({descriptor, id, mapping->start - mapping->offset, file.st_size});
  }
  return files;
}

}  // namespace pageferry::libvirt

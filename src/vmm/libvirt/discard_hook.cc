#include "vmm/libvirt/discard_hook.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <algorithm>
#include <set>

#include "base/synchronized.h"
#include "vmm/libvirt/holes.h"
#include "vmm/qemu/hooks/exports.h"
#include "vmm/qemu/hooks/safety.h"

namespace pageferry::libvirt {
namespace {

// QEMU may discard until the very end.
Synchronized<std::set<std::string>>& shared_ids() {
  static auto* const ids = new Synchronized<std::set<std::string>>;
  return *ids;
}

// QEMU discards guest memory under its big lock, so no backend comes or goes meanwhile.
bool is_shared_by_us(int file) {
  qemu::Linker link;
  void* (*root)() = link("object_get_objects_root");
  void* (*child_of)(void* parent, const char* name) = link("object_resolve_path_component");
  qemu::MemoryRegion* (*memory_of)(void* backend) = link("host_memory_backend_get_memory");
  int (*file_of)(qemu::MemoryRegion*) = link("memory_region_get_fd");
  return link.check() && std::ranges::any_of(shared_ids().load(), [&](const std::string& id) {
           void* backend = child_of(root(), id.c_str());
           qemu::MemoryRegion* memory = backend != nullptr ? memory_of(backend) : nullptr;
           return memory != nullptr && file_of(memory) == file;
         });
}

// Returns false if the call is not for us.
Result<bool> discard(int file, off_t start, off_t end) {
  struct statfs system{};
  // Only tmpfs and hugetlbfs have seals, and asking for them never waits for a disk's server.
  if (::fcntl(file, F_GET_SEALS) < 0 || ::fstatfs(file, &system) != 0) return false;
  const bool is_huge = system.f_type == HUGETLBFS_MAGIC, is_for_postcopy = prepares_for_postcopy();
  if ((!is_huge && !is_for_postcopy) || !is_shared_by_us(file)) return false;
  if (!is_huge) {
    PF_TRY(punch_exactly(file, start, end));
  } else if (is_for_postcopy && !PF_TRY(punch_and_reserve(file, start, end, system.f_bsize))) {
    qemu::say("another process has taken a huge page of this domain's; free one on this host");
  }
  // A balloon's huge pages stay. No other domain could have had them, and the guest expects nothing
  // of their contents.
  return true;
}

}  // namespace

void discard_as_private(const std::string& id, bool is_shared_by_us) {
  shared_ids().with([&](std::set<std::string>& ids) {
    if (is_shared_by_us) {
      ids.insert(id);
    } else {
      ids.erase(id);
    }
  });
}

extern "C" [[gnu::visibility("default")]] int fallocate64(int fd, int mode, off64_t offset,
                                                          off64_t len) {
  static auto* const next =
      reinterpret_cast<decltype(&fallocate64)>(::dlsym(RTLD_NEXT, "fallocate64"));
  if ((mode & FALLOC_FL_PUNCH_HOLE) == 0) return next(fd, mode, offset, len);
  const Result<bool> is_done = qemu::catching([&] { return discard(fd, offset, offset + len); });
  if (is_done) return *is_done ? 0 : next(fd, mode, offset, len);
  qemu::say(is_done.error().message);
  errno = EIO;
  return -1;
}

}  // namespace pageferry::libvirt

#include "vmm/library/mirror.h"

#include <sys/mman.h>

#include "base/limits.h"

namespace pageferry::vmm {

Mirror::Mirror(const OwnMemory& memory) : memory_(memory), starts_(memory.files().size()) {}

void Mirror::for_each(auto use) const {
  for (size_t region = 0; region < starts_.size(); ++region) {
    if (starts_[region] != nullptr) use(starts_[region], memory_.files()[region].bytes);
  }
}

Mirror::~Mirror() { for_each(::munmap); }

Result<> Mirror::add(size_t region) {
  if (starts_[region] != nullptr) return {};
  const RegionFile& file = memory_.files()[region];
  // It is not readable until it traps, or mlockall() would map whatever the file holds.
  void* start = ::mmap(nullptr, file.bytes, PROT_NONE, MAP_SHARED | MAP_NORESERVE, file.fd.get(),
                       static_cast<off_t>(file.offset));
  if (start == MAP_FAILED) return fail_errno("mapping region {} a second time", region);
  auto unmap = [&](void* mapping) { ::munmap(mapping, file.bytes); };
  std::unique_ptr<void, decltype(unmap)> mapping(start, unmap);
  ::munlock(start, file.bytes);
  for (int advice : {MADV_DONTFORK, MADV_DONTDUMP}) ::madvise(start, file.bytes, advice);
  VmmLayout layout;
  layout.add(reinterpret_cast<uintptr_t>(start), memory_.layout().shapes()[region]);
  PF_TRY(memory_.userfaultfd().watch(layout, Userfaultfd::Watch::kAbsentPages));
  starts_[region] = static_cast<std::byte*>(mapping.release());
  return {};
}

Result<> Mirror::open() const {
  Result<> result;
  for_each([&](std::byte* start, uint64_t bytes) {
    if (::mprotect(start, bytes, PROT_READ) != 0) result = fail_errno("opening the VM's mirror");
  });
  return result;
}

void Mirror::close() const {
  for_each([&](std::byte* start, uint64_t bytes) {
    ::mprotect(start, bytes, PROT_NONE);  // It splits no mapping, and so needs no memory.
    memory_.userfaultfd().wake(reinterpret_cast<uintptr_t>(start), bytes);
  });
}

// Unlike a load, this fails without a signal.
bool Mirror::await(Extent page) const {
  std::byte* start = starts_[page.region];
  return start != nullptr && ::madvise(start + page.offset, kBlockBytes, MADV_POPULATE_READ) == 0;
}

void Mirror::drop_pages() const {
  for_each([](std::byte* start, uint64_t bytes) { ::madvise(start, bytes, MADV_DONTNEED); });
}

}  // namespace pageferry::vmm

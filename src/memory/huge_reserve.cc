#include "memory/huge_reserve.h"

#include <sys/mman.h>

#include <algorithm>
#include <fstream>
#include <limits>
#include <set>

namespace pageferry {
namespace {

using std::filesystem::path;

// A shared mapping reserves its pages for the file, and that outlasts the mapping.
bool reserve(const RegionFile& file) {
  void* start = ::mmap(nullptr, file.bytes, PROT_READ, MAP_SHARED, file.fd.get(),
                       static_cast<off_t>(file.offset));
  return start != MAP_FAILED && ::munmap(start, file.bytes) == 0;
}

std::optional<uint64_t> number_in(const path& file) {
  uint64_t number = 0;
  return std::ifstream(file) >> number ? std::optional(number) : std::nullopt;
}

uint64_t free_bytes_on(uint64_t nodes, uint64_t page_bytes, const path& root) {
  uint64_t pages = 0;
  for (int node = 0; node < std::numeric_limits<uint64_t>::digits; ++node) {
    if ((nodes >> node & 1) == 0) continue;
    path pool = fmt::format("node{}/hugepages/hugepages-{}kB", node, page_bytes / kKiB);
    pages += number_in(root / "sys/devices/system/node" / pool / "free_hugepages").value_or(0);
  }
  return pages * page_bytes;
}

// A page is charged to the cgroup of the process that first touches it, which is the agent's.
uint64_t room_in_cgroup(uint64_t page_bytes, const path& root) {
  constexpr std::string_view kUnified = "0::/";
  std::ifstream groups(root / "proc/self/cgroup");
  std::string line;
  while (std::getline(groups, line) && !line.starts_with(kUnified)) line.clear();
  if (line.empty()) return UINT64_MAX;

  std::string pool = page_bytes >= kGiB ? fmt::format("hugetlb.{}GB", page_bytes / kGiB)
                                        : fmt::format("hugetlb.{}MB", page_bytes / kMiB);
  uint64_t room = UINT64_MAX;
  for (path group = line.substr(kUnified.size());; group = group.parent_path()) {
    path folder = root / "sys/fs/cgroup" / group;
    if (std::optional<uint64_t> limit = number_in(folder / (pool + ".max"))) {
      uint64_t used = number_in(folder / (pool + ".current")).value_or(*limit);
      room = std::min(room, *limit - std::min(*limit, used));
    }
    if (group.empty()) return room;
  }
}

}  // namespace

bool HugeReserve::Claim::make() {
  bool is_reserved = memory_.await_free_locks().has_value();
  std::set<uint64_t> page_sizes;
  uint64_t bytes = 0;
  for (size_t region = 0; region < memory_.files().size(); ++region) {
    if (memory_.has_small_pages(region)) continue;
    is_reserved = is_reserved && reserve(memory_.files()[region]);
    page_sizes.insert(memory_.shapes()[region].page_bytes);
    bytes += memory_.shapes()[region].bytes;
  }
  ScopedLock lock(reserve_.mutex_);
  unallocated_bytes_ = bytes;
  reserve_.line_.push_back(this);
  for (uint64_t page_bytes : page_sizes) yields_ |= !reserve_.has_room_for_all(page_bytes);
  return is_reserved && !yields_;
}

Result<> HugeReserve::Claim::allocate(Extent extent) {
  if (memory_.has_small_pages(extent.region)) return memory_.allocate(extent);
  ScopedLock lock(reserve_.mutex_);
  while (yields_ &&
         (reserve_.is_closed_ || reserve_.line_.empty() || reserve_.line_.front() != this)) {
    if (std::ranges::count(reserve_.line_, this) == 0) return fail("the migration has ended");
    reserve_.left_.wait(lock);
  }
  lock.unlock();
  Result<> had = memory_.allocate(extent);
  lock.lock();
  unallocated_bytes_ -= std::min(unallocated_bytes_, extent.bytes);
  bool is_done = unallocated_bytes_ == 0;
  lock.unlock();
  if (is_done) withdraw();
  return had;
}

void HugeReserve::Claim::withdraw() {
  ScopedLock lock(reserve_.mutex_);
  std::erase(reserve_.line_, this);
  reserve_.left_.notify_all();
}

void HugeReserve::close() {
  ScopedLock lock(mutex_);
  is_closed_ = true;
}

// Others allocate meanwhile. What they lack is read before what is free, which errs on the safe
// side.
bool HugeReserve::has_room_for_all(uint64_t page_bytes) const {
  uint64_t lacking = lacking_bytes(page_bytes, 0);
  if (lacking > room_in_cgroup(page_bytes, root_)) return false;

  std::set<uint64_t> node_sets;
  for (const Claim* claim : line_) {
    for (const RegionFile& file : claim->memory_.files()) node_sets.insert(file.numa.nodes);
  }
  for (uint64_t nodes : node_sets) {
    // The kernel's reservation is enough for those that may have any page.
    if (nodes == 0 || free_bytes_on(~nodes, page_bytes, root_) == 0) continue;
    lacking = lacking_bytes(page_bytes, nodes);
    if (lacking > free_bytes_on(nodes, page_bytes, root_)) return false;
  }
  return true;
}

uint64_t HugeReserve::lacking_bytes(uint64_t page_bytes, uint64_t nodes) const {
  uint64_t bytes = 0;
  for (const Claim* claim : line_) {
    const GuestMemory& memory = claim->memory_;
    for (size_t region = 0; region < memory.files().size(); ++region) {
      const RegionFile& file = memory.files()[region];
      bool shares_a_node = nodes == 0 || file.numa.nodes == 0 || (file.numa.nodes & nodes) != 0;
      if (memory.shapes()[region].page_bytes != page_bytes || !shares_a_node) continue;
      // The pages of a shared file may be another VM's.
      bytes += memory.shares_its_file(region) ? std::min(file.bytes, claim->unallocated_bytes_)
                                              : file.bytes - memory.allocated_bytes(region);
    }
  }
  return bytes;
}

}  // namespace pageferry

#include "agent/host/resources/host_facts.h"

#include <fstream>
#include <iterator>
#include <sstream>

#include "base/units.h"
#include "os/fd.h"

namespace pageferry {
namespace {

using std::filesystem::path;

uint64_t held_by(std::span<const v1::Vm> vms, uint64_t page_bytes) {
  uint64_t bytes = 0;
  for (const v1::Vm& vm : vms) {
    if (vm.state() == v1::Vm::STATE_WAITING) continue;
    uint64_t size = 0;
    for (const v1::Region& region : vm.regions()) {
      if (region.page_bytes() == page_bytes) size += region.bytes();
    }
    // Small pages are taken only as they arrive or are touched, and the kernel calls the rest free.
    bytes += size - (page_bytes == 4 * kKiB ? std::min(size, vm.unallocated_bytes()) : 0);
  }
  return bytes;
}

uint64_t pool_bytes(const path& root, uint64_t page_bytes, const char* counter) {
  uint64_t pages = 0;
  std::ifstream(root / fmt::format("sys/kernel/mm/hugepages/hugepages-{}kB", page_bytes / kKiB) /
                counter) >>
      pages;
  return pages * page_bytes;
}

uint64_t huge_pool(const path& root, uint64_t page_bytes, uint64_t held) {
  uint64_t free = pool_bytes(root, page_bytes, "free_hugepages");
  free -= std::min(free, reserved_huge_pages(page_bytes, root));
  // A VM that has only begun to arrive does not yet hold all that it is counted with.
  return std::min(free + held, pool_bytes(root, page_bytes, "nr_hugepages"));
}

}  // namespace

std::vector<RegionShape> memory_for_vms(std::span<const v1::Vm> vms, const path& root) {
  std::vector<RegionShape> pools = {
      {available_small_pages(root).value_or(0) + held_by(vms, 4 * kKiB), 4 * kKiB}};
  for (uint64_t page : {2 * kMiB, kGiB}) {
    pools.push_back({huge_pool(root, page, held_by(vms, page)), page});
  }
  return pools;
}

Result<uint64_t> available_small_pages(const path& root) {
  std::ifstream in(root / "proc/meminfo");
  if (!in) return fail_errno("reading how much memory is free");
  uint64_t kib = 0;
  for (std::string word; in >> word;) {
    if (word == "MemAvailable:") in >> kib;
  }
  return kib * kKiB;
}

uint64_t reserved_huge_pages(uint64_t page_bytes, const path& root) {
  return pool_bytes(root, page_bytes, "resv_hugepages");
}

Traits on_this_host(Traits traits, const path& root) {
  std::ifstream file(root / "proc/cpuinfo");
  std::string line;
  while (std::getline(file, line) && !line.starts_with("flags")) line.clear();
  std::istringstream flags(line.substr(line.find(':') + 1));
  traits.host_cpu = {std::istream_iterator<std::string>(flags), {}};
  return traits;
}

std::string read_boot_id(const path& file) {
  std::string id;
  std::ifstream(file) >> id;
  return id;
}

}  // namespace pageferry

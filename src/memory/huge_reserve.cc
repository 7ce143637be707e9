#include "memory/huge_reserve.h"

#include <sys/mman.h>

#include <fstream>
#include <limits>

namespace pageferry {
namespace {

// A shared mapping reserves its pages for the file, and that outlasts the mapping.
bool reserve(const RegionFile& file) {
  void* start = ::mmap(nullptr, file.bytes, PROT_READ, MAP_SHARED, file.fd.get(),
                       static_cast<off_t>(file.offset));
  return start != MAP_FAILED && ::munmap(start, file.bytes) == 0;
}

uint64_t free_bytes_on(uint64_t nodes, uint64_t page_bytes, const std::filesystem::path& folder) {
  uint64_t bytes = 0;
  for (int node = 0; node < std::numeric_limits<uint64_t>::digits; ++node) {
    if ((nodes >> node & 1) == 0) continue;
    uint64_t pages = 0;
    std::ifstream(folder / fmt::format("node{}/hugepages/hugepages-{}kB/free_hugepages", node,
                                       page_bytes / kKiB)) >>
        pages;
    bytes += pages * page_bytes;
  }
  return bytes;
}

// All regions that may take pages from one of this region's nodes are counted against them.
bool fits_its_nodes(const GuestMemory& memory, size_t region, const std::filesystem::path& folder) {
  const uint64_t nodes = memory.files()[region].numa.nodes;
  const uint64_t page_bytes = memory.shapes()[region].page_bytes;
  if (nodes == 0 || free_bytes_on(~nodes, page_bytes, folder) == 0) return true;
  uint64_t lacking = 0;
  for (size_t other = 0; other < memory.files().size(); ++other) {
    const RegionFile& file = memory.files()[other];
    if (memory.shapes()[other].page_bytes == page_bytes && (file.numa.nodes & nodes) != 0)
      lacking += file.bytes - memory.allocated_bytes(other);
  }
  return lacking <= free_bytes_on(nodes, page_bytes, folder);
}

}  // namespace

bool reserve_huge_pages(const GuestMemory& memory, const std::filesystem::path& nodes) {
  if (!memory.await_free_locks()) return false;
  for (size_t region = 0; region < memory.files().size(); ++region) {
    if (memory.has_small_pages(region)) continue;
    if (!reserve(memory.files()[region]) || !fits_its_nodes(memory, region, nodes)) return false;
  }
  return true;
}

}  // namespace pageferry

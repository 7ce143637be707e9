#include "vmm/libvirt/holes.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <memory>
#include <string>

#include "os/fd.h"
#include "vmm/qemu/hooks/exports.h"

namespace pageferry::libvirt {
namespace {

// QEMU's PostcopyState.
enum class Postcopy : uint8_t { kNone, kAdvise, kDiscard, kListening, kRunning, kEnd };

Postcopy state_of_postcopy() {
  static auto* const get = qemu::exported<int()>("postcopy_state_get");
  static auto* const is_run_state = qemu::exported<bool(int)>("runstate_check");
  constexpr int kInmigrate = 1;
  if (get == nullptr || is_run_state == nullptr) return Postcopy::kRunning;
  // QEMU stays at kAdvise for good if the migration ends without postcopy.
  const bool is_loading = is_run_state(kInmigrate);
  const auto state = static_cast<Postcopy>(get());
  return state == Postcopy::kAdvise && !is_loading ? Postcopy::kEnd : state;
}

Result<> punch(int file, off_t start, off_t end) {
  constexpr int kMode = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
  if (TEMP_FAILURE_RETRY(::fallocate(file, kMode, start, end - start)) == 0) return {};
  return fail_errno("discarding guest memory");
}

// A huge page that is punched whole leaves the file, whoever holds it. All of its data but that
// from `start` to `end` then comes back on small pages.
Result<> replace_huge_page(int file, off_t page, off_t start, off_t end) {
  const off_t limit = page + kHugePageBytes;
  std::map<off_t, std::string> kept;
  for (auto [from, to] : {std::pair(page, start), {end, limit}}) {
    while ((from = next_data(file, from, to)) < to) {
      const off_t bytes = std::min(::lseek(file, from, SEEK_HOLE), to) - from;
      if (bytes <= 0) return fail_errno("looking for a hole in guest memory");
      std::string& data = kept[from] = std::string(bytes, '\0');
      if (::pread(file, data.data(), bytes, from) != bytes)
        return fail_errno("reading guest memory");
      from += bytes;
    }
  }
  // A write() would allocate another huge page.
  void* start_of_view = ::mmap(nullptr, kHugePageBytes, PROT_WRITE, MAP_SHARED, file, page);
  if (start_of_view == MAP_FAILED) return fail_errno("mapping guest memory");
  auto unmap = [](char* mapped) { ::munmap(mapped, kHugePageBytes); };
  const std::unique_ptr<char, decltype(unmap)> view(static_cast<char*>(start_of_view), unmap);
  if (::madvise(view.get(), kHugePageBytes, MADV_NOHUGEPAGE) != 0)
    return fail_errno("asking for small pages");
  PF_TRY(punch(file, page, limit));
  for (const auto& [offset, data] : kept) {
    char* place = view.get() + (offset - page);
    if (::madvise(place, data.size(), MADV_POPULATE_WRITE) != 0)
      return fail_errno("allocating guest memory");
    std::ranges::copy(data, place);
  }
  return {};
}

}  // namespace

off_t next_data(int file, off_t from, off_t limit) {
  const off_t found = ::lseek(file, from, SEEK_DATA);
  if (found >= 0) return std::min(found, limit);
  return errno == ENXIO ? limit : from;
}

Result<> punch_exactly(int file, off_t start, off_t end) {
  PF_TRY(punch(file, start, end));
  for (off_t left = start; (left = next_data(file, left, end)) < end;) {
    const off_t page = left - left % kHugePageBytes;
    left = std::min(end, page + kHugePageBytes);
    PF_TRY(replace_huge_page(file, page, std::max(start, page), left));
  }
  return {};
}

// A shared mapping reserves its pages for the file, and that outlasts the mapping.
Result<bool> punch_and_reserve(int file, off_t start, off_t end, off_t page_bytes) {
  bool are_all_reserved = true;
  for (off_t page = start; page < end; page += page_bytes) {
    PF_TRY(punch(file, page, page + page_bytes));
    void* view = ::mmap(nullptr, page_bytes, PROT_READ, MAP_SHARED, file, page);
    are_all_reserved &= view != MAP_FAILED && ::munmap(view, page_bytes) == 0;
  }
  return are_all_reserved;
}

bool awaits_postcopy() {
  const Postcopy state = state_of_postcopy();
  return state != Postcopy::kNone && state != Postcopy::kEnd;
}

bool prepares_for_postcopy() {
  const Postcopy state = state_of_postcopy();
  return state == Postcopy::kAdvise || state == Postcopy::kDiscard;
}

}  // namespace pageferry::libvirt

#include "vmm/libvirt/zero_sweeper.h"

#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "os/wait.h"
#include "vmm/libvirt/holes.h"

namespace pageferry::libvirt {
namespace {

constexpr Duration kInterval = 5ms;
// libvirt's commands and QEMU's events wait this long at most.
constexpr Duration kLongestTurn = 5ms;
// A measurement of the dirty rate reads its pages again after up to a minute.
constexpr Duration kLinger = 70s;
// The kernel refuses a page that is being read just then, and for good one that the guest has
// zeroed.
constexpr uint8_t kTries = 4;

off_t start_of(size_t page) { return static_cast<off_t>(page) * kHugePageBytes; }

bool is_hole(const BackendFile& file, size_t page) {
  const off_t end = std::min(start_of(page + 1), file.bytes);
  return next_data(file.descriptor, start_of(page), end) == end;
}

// Through the file, since QEMU may unmap a backend at any time.
bool has_only_zeros(int file, off_t start, off_t end) {
  static constexpr std::array<char, 32 * kKiB> kZeros{};
  std::array<char, kZeros.size()> part;  // NOLINT(*-member-init): pread() fills it.
  for (; start < end; start += std::ssize(part)) {
    const ssize_t bytes = ::pread(file, part.data(), part.size(), start);
    if (bytes <= 0 || std::memcmp(part.data(), kZeros.data(), bytes) != 0) return false;
  }
  return true;
}

}  // namespace

bool ZeroSweeper::reads_memory(std::string_view command) {
  constexpr std::string_view kReaders[] = {
      "calc-dirty-rate",  "dump-guest-memory", "human-monitor-command", "memsave",      "migrate",
      "migrate-incoming", "pmemsave",          "snapshot-load",         "snapshot-save"};
  return std::ranges::count(kReaders, command) != 0;
}

void ZeroSweeper::begin(std::string_view command, std::span<const BackendFile> files, Instant now) {
  for (const BackendFile& file : files) {
    auto backend = std::ranges::find(backends_, file, &Backend::file);
    if (backend == backends_.end()) backend = backends_.insert(backend, {.file = file});
    backend->tries.resize((file.bytes + kHugePageBytes - 1) / kHugePageBytes);
    off_t data = -1;
    for (size_t page = 0; page < backend->tries.size(); ++page) {
      if (data < start_of(page)) data = next_data(file.descriptor, start_of(page), file.bytes);
      if (data >= std::min(start_of(page + 1), file.bytes)) backend->tries[page] = kTries;
    }
  }
  is_dumping_ |= command == "dump-guest-memory";
  ends_ = now + kLinger;
}

void ZeroSweeper::handle_event(std::string_view name, std::string_view status) {
  if (name == "DUMP_COMPLETED") is_dumping_ = false;
  if (!status.empty())
    is_migrating_ = status != "completed" && status != "failed" && status != "cancelled";
}

Instant ZeroSweeper::handle_time(Instant now) {
  if (backends_.empty()) return kNever;
  if (is_migrating_ || is_dumping_) ends_ = now + kLinger;
  if (now < due_) return due_;
  // QEMU never asks again for a page of zeros that it has received.
  if (awaits_postcopy()) return due_ = now + kInterval;
  const Instant deadline = pageferry::now() + kLongestTurn;
  for (; next_backend_ < backends_.size(); ++next_backend_) {
    if (!sweep(backends_[next_backend_], deadline)) return now;
  }
  next_backend_ = 0;
  // A long command, such as a snapshot, lasts for as long as it leaves anything to sweep.
  if (std::exchange(has_reclaimed_, false)) {
    ends_ = now + kLinger;
    return now;
  }
  if (now >= ends_) stop();
  return due_ = now + kInterval;
}

bool ZeroSweeper::sweep(Backend& backend, Instant deadline) {
  const BackendFile& file = backend.file;
  struct stat status{};
  if (::fstat(file.descriptor, &status) != 0 || FileId{status.st_dev, status.st_ino} != file.id)
    return true;
  size_t& page = backend.next_page;
  if (page == 0 && std::exchange(backend.swept_blocks, status.st_blocks) == status.st_blocks)
    return true;
  for (; page < backend.tries.size(); ++page) {
    if (backend.tries[page] == 0) continue;
    if (page != 0 && pageferry::now() >= deadline) return false;
    const off_t data = next_data(file.descriptor, start_of(page), file.bytes);
    if (data == file.bytes) break;
    page = data / kHugePageBytes;
    if (backend.tries[page] != 0) reclaim(backend, page);
  }
  page = 0;
  return true;
}

// A page with data is left alone, or the kernel would write it to swap.
void ZeroSweeper::reclaim(Backend& backend, size_t page) {
  const BackendFile& file = backend.file;
  const off_t start = start_of(page), end = std::min(start_of(page + 1), file.bytes);
  if (!has_only_zeros(file.descriptor, start, end)) {
    backend.tries[page] = 0;
    return;
  }
  ::madvise(reinterpret_cast<void*>(file.address + start), end - start, MADV_PAGEOUT);
  backend.swept_blocks = -1;
  if (is_hole(file, page)) {
    has_reclaimed_ = true;
  } else {
    --backend.tries[page];
  }
}

}  // namespace pageferry::libvirt

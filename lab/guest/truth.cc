#include "guest/truth.h"

#include <fcntl.h>

#include <algorithm>

namespace pageferry::guest {

static_assert(std::atomic<Instant>::is_always_lock_free, "two processes share these");

Result<Truth> Truth::open(const std::string& path, const Workload& workload) {
  Truth truth;
  truth.vcpus_ = workload.vcpus();
  truth.shared_ = !path.empty();
  size_t bytes = sizeof(Ledger) + truth.vcpus_ * sizeof(Tally) +
                 workload.memory_bytes() / workload.unit_bytes() * sizeof(uint32_t);
  Fd file(truth.shared_ ? ::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)
                        : memfd_create("guest-truth", MFD_CLOEXEC));
  if (!file || fallocate(file.get(), 0, 0, static_cast<off_t>(bytes)) != 0) {
    return fail_errno("making {} of truth at \"{}\"", format_size(bytes), path);
  }
  // Mapped now, so that the truth's own faults do not slow a VM that has just arrived.
  truth.mapping_ = PF_TRY(map_shared(file, bytes, MAP_POPULATE));
  return truth;
}

void Truth::clear_figures() {
  std::ranges::fill(bytes().first(sizeof(Ledger) + tallies().size_bytes()), std::byte{0});
}

}  // namespace pageferry::guest

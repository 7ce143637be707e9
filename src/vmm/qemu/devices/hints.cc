#include "vmm/qemu/devices/hints.h"

#include <algorithm>
#include <set>

#include "vmm/qemu/devices/kvm_clock.h"
#include "vmm/qemu/hooks/safety.h"

namespace pageferry::qemu {
namespace {

// The option ROMs, where the kvmvapic device looks for its own.
constexpr uint64_t kOptionRoms = 0xc0000;
// Each queue costs the monitor three commands.
constexpr size_t kMaxAddresses = 128;

// A virtio device checks the indices in both rings of each of its queues.
Result<> add_rings(Monitor& monitor, std::set<uint64_t>& addresses) {
  for (const Json& device : PF_TRY(monitor.execute("x-query-virtio"))) {
    for (int index = 0; addresses.size() < kMaxAddresses; ++index) {
      Result<Json> queue = monitor.execute("x-query-virtio-queue-status",
                                           {{"path", device.value("path", "")}, {"queue", index}});
      if (!queue) break;
      for (const char* ring : {"vring-avail", "vring-used"}) {
        if (uint64_t address = queue->value(ring, uint64_t{0})) addresses.insert(address);
      }
    }
  }
  return {};
}

}  // namespace

Hints Hints::gather(const Exports& qemu, Monitor& monitor, const Ram& ram) {
  std::set<uint64_t> addresses = kvm_clock_addresses(qemu);
  addresses.insert(kOptionRoms);
  std::ignore = add_rings(monitor, addresses);  // QEMU calls these commands unstable.

  Hints hints;
  for (uint64_t address : addresses) {
    std::optional<Spot> page = ram.page_at(monitor, address).value_or(std::nullopt);
    bool is_new = page && (hints.count == 0 || hints.pages[hints.count - 1] != *page);
    if (is_new && hints.count < hints.pages.size()) hints.pages[hints.count++] = *page;
  }
  return hints;
}

void Hints::fetch(const Ram& ram) const {
  for (Spot page : std::span(pages).first(std::min<size_t>(count, pages.size()))) {
    // Only a thread that waits makes a page urgent. Without one, the load fetches it.
    if (const volatile char* address = ram.address_of(page)) {
      std::ignore = start_thread("pf-hint", [address] { [[maybe_unused]] char byte = *address; });
    }
  }
}

}  // namespace pageferry::qemu

#include "vmm/qemu/throttle.h"

#include <algorithm>
#include <vector>

#include "base/layout.h"

namespace pageferry::qemu {
namespace {

// QEMU keeps to a limit by having a vCPU sleep each time its ring is full, and QEMU 10 cannot wake
// it for the pause.
constexpr Duration kLongestSleep = 100ms;

}  // namespace

Throttling Throttle::kind() const {
  if (!link_.check()) return Throttling::kNone;
  return *uses_kvm_ && uses_dirty_ring_() ? Throttling::kEither : Throttling::kAllVcpus;
}

// QEMU measures each vCPU's rate, once a second, but only while it has a limit.
Result<> Throttle::limit_dirty_rate(Rate total) {
  Json vcpus = PF_TRY(monitor_.execute("query-vcpu-dirty-limit"));
  if (!own_limits_) own_limits_ = vcpus;
  std::vector<Rate> lately;
  for (const Json& vcpu : vcpus) lately.push_back({vcpu.value("current-rate", 0.0) * kMiB});
  Rate wanted = limit_for_each(lately, total);
  Rate least{static_cast<double>(ring_entries_() * kBlockBytes) / to_seconds(kLongestSleep)};
  if (wanted < least && std::ranges::any_of(lately, [&](Rate rate) { return rate > wanted; })) {
    return fail("all vCPUs will be slowed, as a ring of this size allows no limit below {}",
                format_rate(least));
  }
  uint64_t limit = std::max(wanted, least).bytes_in(1s) / kMiB;
  if (std::exchange(limit_, limit) == limit) return {};
  PF_TRY(set_limit(limit));
  for (const Json& own : *own_limits_) {
    if (own.at("limit-rate") < limit) PF_TRY(set_limit(own.at("limit-rate"), own.at("cpu-index")));
  }
  return {};
}

Result<> Throttle::limit_cpu(unsigned percent) {
  BigLock lock(qemu_);
  set_sleep_(static_cast<int>(100 - percent));
  slows_all_ = true;
  return {};
}

Result<> Throttle::lift() {
  if (std::exchange(slows_all_, false)) {
    BigLock lock(qemu_);
    stop_sleeping_();
  }
  std::optional<Json> own_limits = std::exchange(own_limits_, {});
  limit_ = 0;
  if (!own_limits) return {};
  PF_TRY(monitor_.execute("cancel-vcpu-dirty-limit"));
  for (const Json& own : *own_limits) PF_TRY(set_limit(own.at("limit-rate"), own.at("cpu-index")));
  return {};
}

Result<> Throttle::set_limit(uint64_t mib_per_s, std::optional<int> vcpu) {
  Json arguments = {{"dirty-rate", mib_per_s}};
  if (vcpu) arguments["cpu-index"] = *vcpu;
  PF_TRY(monitor_.execute("set-vcpu-dirty-limit", arguments));
  return {};
}

}  // namespace pageferry::qemu

#include "guest/throttle.h"

#include <algorithm>

namespace pageferry::guest {
namespace {

// A vCPU may be this far ahead of its limit. It is also QEMU's time slice.
constexpr Duration kSlice = 10ms;

}  // namespace

Rate limit_for_each(std::span<const Rate> lately, Rate total) {
  if (lately.empty()) return total;
  std::vector<Rate> rates(lately.begin(), lately.end());
  std::ranges::sort(rates);
  // A vCPU that has been held back would write more if it could, so the heaviest share whatever the
  // others leave.
  Rate heavy = rates.back() * 0.5;
  double left = total.bytes_per_second;
  auto vcpu = rates.begin();
  auto equal_share = [&] { return Rate{left / static_cast<double>(rates.end() - vcpu)}; };
  for (; *vcpu < std::min(heavy, equal_share()); ++vcpu) left -= vcpu->bytes_per_second;
  return equal_share();
}

void Throttle::limit_dirty_rate(Rate total, Instant now) {
  double seconds = to_seconds(std::max(now - std::exchange(shared_out_, now), 1ns));
  std::vector<Rate> lately;
  for (Vcpu& vcpu : vcpus_) lately.push_back({vcpu.dirtied.exchange(0) / seconds});
  limit_for_each_ = limit_for_each(lately, total).bytes_per_second;
}

void Throttle::limit_cpu(unsigned percent) { cpu_percent_ = percent; }

void Throttle::lift() {
  limit_for_each_ = 0;
  cpu_percent_ = 100;
}

void Throttle::note_dirtied(size_t vcpu, uint64_t bytes, Instant now) {
  Rate limit{limit_for_each_};
  if (limit == Rate{}) return;
  vcpus_[vcpu].dirtied += bytes;
  vcpus_[vcpu].paid_until = std::max(vcpus_[vcpu].paid_until, now) + limit.time_for(bytes);
}

// No sleep is longer than a slice, so a vCPU soon finds that the throttle has been lifted.
Instant Throttle::wait(size_t vcpu, Instant now) const {
  Duration period = kSlice * 100 / cpu_percent_.load();
  Duration phase = now.time_since_epoch() % period;
  Instant turn =
      std::max(phase < kSlice ? now : now + (period - phase), vcpus_[vcpu].paid_until - kSlice);
  return std::min(turn, now + kSlice);
}

}  // namespace pageferry::guest

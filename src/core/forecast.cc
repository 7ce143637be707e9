#include "core/forecast.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>

#include "base/limits.h"
#include "core/switchover.h"

namespace pageferry {
namespace {

// journal/dry-run.md says where these come from.
constexpr double kLinkEfficiency = 0.98;
constexpr Rate kAllocatingHugePages = {40e9};
constexpr Rate kAllocatingSmallPages = {5e9};
constexpr Rate kScanning = {2e12};

// An operator may ask for any number of passes. Those after this many are taken to be all alike.
constexpr uint32_t kMostPassesPlayed = 1000;
// Nothing is worth telling apart beyond this, and sums of it cannot overflow.
constexpr Duration kForever = 24h * 365;

// Memory is swept in order, so how much of it has changed depends on when it was last visited.
class Sweep {
 public:
  Sweep(const Sample& sample, const Circumstances& given) : sample_(sample), given_(given) {
    for (RegionShape shape : given.shapes) bytes_ += static_cast<double>(shape.bytes);
  }

  Switchover::Pass pass() { return sweep(false); }
  Switchover::Pass last_pass() { return sweep(true); }
  Duration longest_age() const { return longest_age_; }

 private:
  static constexpr size_t kSlices = 64;

  struct Work {  // As shares of a slice.
    double examined = 0;
    double sent = 0;
  };

  Switchover::Pass sweep(bool paused) {
    Duration began = clock_;
    Switchover::Pass pass;
    for (std::optional<Duration>& visited : visits_) {
      Work work = visited ? work_after((paused ? began : clock_) - *visited)
                          : Work{1, 1 - sample_.zero_share};
      if (paused && given_.untracked_writes) work.examined = 1;
      visited = clock_;
      pass.examined_bytes += of_a_slice(work.examined);
      pass.sent_bytes += of_a_slice(work.sent);
      clock_ += time_for(work);
    }
    clock_ += given_.round_trip;
    pass.length = clock_ - began;
    return pass;
  }

  Work work_after(Duration age) {
    longest_age_ = std::max(longest_age_, age);
    double blocks = sample_.blocks.at(age);
    double stretches = std::max(blocks, sample_.stretches.at(age));
    Work work{.sent = blocks};
    for (auto [bytes, page_bytes] : given_.shapes) {
      uint64_t stretches_in_a_page = page_bytes / Sample::kStretchBytes;
      double written =
          stretches_in_a_page == 0 ? blocks : 1 - std::pow(1 - stretches, stretches_in_a_page);
      work.examined += written * static_cast<double>(bytes) / bytes_;
    }
    return work;
  }

  Duration time_for(Work work) const {
    return std::max({(given_.link * kLinkEfficiency).time_for(of_a_slice(work.sent)),
                     given_.comparing.time_for(of_a_slice(work.examined)),
                     kScanning.time_for(of_a_slice(1))});
  }

  uint64_t of_a_slice(double share) const {
    return static_cast<uint64_t>(share * bytes_ / kSlices);
  }

  const Sample& sample_;
  const Circumstances& given_;
  double bytes_ = 0;
  Duration clock_{};
  std::array<std::optional<Duration>, kSlices> visits_;
  Duration longest_age_{};
};

Duration time_to_prepare(std::span<const RegionShape> shapes) {
  Duration time{};
  for (auto [bytes, page_bytes] : shapes) {
    time +=
        (page_bytes > kBlockBytes ? kAllocatingHugePages : kAllocatingSmallPages).time_for(bytes);
  }
  return time;
}

}  // namespace

Forecast forecast(const Sample& sample, const Circumstances& circumstances) {
  Forecast result{.precopy = time_to_prepare(circumstances.shapes)};
  Sweep sweep(sample, circumstances);
  Switchover switchover(circumstances.fixed_passes, circumstances.max_blackout);
  while (!switchover.is_due(result.passes) && result.precopy < kForever) {
    Switchover::Pass pass = sweep.pass();
    switchover.handle_pass(pass);
    int64_t alike = 1;
    if (result.passes >= kMostPassesPlayed) {
      int64_t bearable = kForever / std::max(pass.length, 1ns);
      alike = std::max<int64_t>(1, std::min(circumstances.fixed_passes - result.passes, bearable));
    }
    result.passes += alike;
    result.precopy += pass.length * alike;
    result.transferred_bytes += pass.sent_bytes * alike;
  }

  Switchover::Pass last = sweep.last_pass();
  result.transferred_bytes += last.sent_bytes;
  result.longest_age = sweep.longest_age();
  if (last.length > switchover.allowance()) {
    result.postcopy = last.length - switchover.allowance();
    result.postcopy_bytes = last.sent_bytes;
  }
  return result;
}

}  // namespace pageferry

#include "agent/sampler.h"

#include <algorithm>
#include <random>

#include "agent/fingerprinter.h"
#include "base/limits.h"
#include "os/random.h"
#include "os/wait.h"

namespace pageferry {
namespace {

constexpr uint64_t kBlocks = 32768;
constexpr uint64_t kStretches = 64;
constexpr Duration kShortestAge = 10ms;

// Reading the whole sample takes longer than the shortest age. So it is dealt into batches that
// begin one after another, and each keeps its own time.
constexpr size_t kBatches = 32;
constexpr Duration kStagger = 20ms;

using Block = std::array<std::byte, kBlockBytes>;

// Each age is twice the one before. The first, zero, is for the look that the others compare with.
std::vector<Duration> ages_up_to(Duration length) {
  std::vector<Duration> ages = {length};
  while (ages.back() / 2 >= kShortestAge) ages.push_back(ages.back() / 2);
  ages.emplace_back();
  std::ranges::reverse(ages);
  return ages;
}

// Cuts the regions whose pages hold such a unit into `count` equal parts, and picks a unit of each.
std::vector<Extent> pick(std::span<const RegionShape> shapes, uint64_t unit_bytes, uint64_t count) {
  auto units_of = [&](RegionShape s) {
    return s.page_bytes < unit_bytes ? 0 : s.bytes / unit_bytes;
  };
  uint64_t units = 0;
  for (RegionShape shape : shapes) units += units_of(shape);
  count = std::min(count, units);

  std::mt19937_64 random(draw_random<uint64_t>());
  std::vector<Extent> picked;
  for (uint64_t part = 0; part < count; ++part) {
    uint64_t unit =
        std::uniform_int_distribution(part * units / count, (part + 1) * units / count - 1)(random);
    size_t region = 0;
    for (; unit >= units_of(shapes[region]); ++region) unit -= units_of(shapes[region]);
    picked.push_back({region, unit * unit_bytes, unit_bytes});
  }
  return picked;
}

// Some extents of one size, and the first look at which each was found to have changed.
class Watch {
 public:
  Watch(const GuestMemory& memory, uint64_t unit_bytes, uint64_t count) : memory_(memory) {
    for (Extent extent : pick(memory.shapes(), unit_bytes, count)) spots_.push_back({extent});
  }

  Result<> look(size_t batch, size_t number) {
    for (size_t i = batch; i < spots_.size(); i += kBatches) {
      Spot& spot = spots_[i];
      if (spot.changed_at) continue;
      Fingerprint content = PF_TRY(read(spot.extent));
      if (number == 0) {
        spot.content = content;
        zeros_ += content == zero_block_ ? 1 : 0;
      } else if (content != spot.content) {
        spot.changed_at = number;
      }
    }
    return {};
  }

  double zero_share() const { return share_of(zeros_); }
  double changed_share(size_t look) const {
    return share_of(std::ranges::count_if(
        spots_, [&](const Spot& spot) { return spot.changed_at && *spot.changed_at <= look; }));
  }

 private:
  struct Spot {
    Extent extent;
    Fingerprint content{};
    std::optional<size_t> changed_at;
  };

  // The sum of the fingerprints of its blocks.
  Result<Fingerprint> read(Extent extent) {
    Fingerprint all{};
    for (uint64_t done = 0; done < extent.bytes; done += kChunkBytes) {
      std::span blocks =
          std::span(buffer_).first(std::min(extent.bytes, kChunkBytes) / kBlockBytes);
      PF_TRY(memory_.peek(extent.region, extent.offset + done, std::as_writable_bytes(blocks)));
      for (const Block& block : blocks) {
        std::ranges::transform(all, hash_(block.data()), all.begin(), std::plus());
      }
    }
    return all;
  }

  double share_of(size_t count) const {
    return spots_.empty() ? 0 : static_cast<double>(count) / static_cast<double>(spots_.size());
  }

  const GuestMemory& memory_;
  const Fingerprinter hash_{draw_random<FingerprintKey>()};
  std::vector<Block> buffer_ = std::vector<Block>(kChunkBlocks);
  const Fingerprint zero_block_ = hash_(buffer_.front().data());
  std::vector<Spot> spots_;
  size_t zeros_ = 0;
};

struct Look {
  Duration due;
  size_t batch;
  size_t number;
};

std::vector<Look> schedule(std::span<const Duration> ages) {
  std::vector<Look> looks;
  for (size_t batch = 0; batch < kBatches; ++batch) {
    for (size_t number = 0; number < ages.size(); ++number) {
      looks.push_back({kStagger * static_cast<int64_t>(batch) + ages[number], batch, number});
    }
  }
  std::ranges::stable_sort(looks, {}, &Look::due);
  return looks;
}

}  // namespace

Result<Sample> sample_memory(const GuestMemory& memory, Duration length, const Rest& rest) {
  Watch blocks(memory, kBlockBytes, kBlocks);
  Watch stretches(memory, Sample::kStretchBytes, kStretches);
  std::vector<Duration> ages = ages_up_to(length);

  // A busy host makes looks late, so the curve has the ages that they really had, on average.
  std::vector<Duration> mean_time(ages.size());
  Instant began = now();
  for (auto [due, batch, number] : schedule(ages)) {
    PF_TRY(rest(began + due));
    mean_time[number] += (now() - began) / int64_t{kBatches};
    PF_TRY(blocks.look(batch, number));
    PF_TRY(stretches.look(batch, number));
  }

  Sample sample{.zero_share = blocks.zero_share()};
  for (size_t number = 1; number < ages.size(); ++number) {
    Duration age = mean_time[number] - mean_time[0];
    if (age <= sample.blocks.points().back().age) continue;
    sample.blocks.add({age, blocks.changed_share(number)});
    sample.stretches.add({age, stretches.changed_share(number)});
  }
  return sample;
}

Rate measure_fingerprinting() {
  Fingerprinter hash(draw_random<FingerprintKey>());
  constexpr uint64_t kBytes = 64 * kMiB;
  std::vector<Block> memory(kBytes / kBlockBytes);
  Duration best = Duration::max();
  for (int attempt = 0; attempt < 3; ++attempt) {
    Instant began = now();
    for (const Block& block : memory) hash(block.data());
    best = std::min(best, now() - began);
  }
  return {static_cast<double>(kBytes) / to_seconds(best)};
}

}  // namespace pageferry

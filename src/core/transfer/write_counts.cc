#include "core/transfer/write_counts.h"

#include <cmath>
#include <numeric>
#include <utility>

namespace pageferry {
namespace {

// A shortfall of so many standard deviations is not chance.
constexpr double kDeviations = 3;

}  // namespace

WriteCounts::Bits WriteCounts::aged(const Counts& counts) const {
  Bits bits{};
  for (uint64_t from = halvings_ - counts.halvings, to = 0; from < kBits; ++from, ++to)
    bits[to] = counts.bits[from];
  return bits;
}

void WriteCounts::handle_written(ChunkIndex chunk, BlockMask blocks) {
  std::unique_ptr<Window>& window = windows_[chunk.value / kWindowChunks];
  if (!window) window = std::make_unique<Window>();
  Counts& counts = (*window)[chunk.value % kWindowChunks];
  Bits bits = aged(counts);
  BlockMask fresh = counts.round + 1 == rounds_ ? counts.latest : 0;
  // However counts age, a block that two rounds in a row find written is counted twice.
  bits[0] |= fresh & ~over(bits, 0);

  for (BlockMask left = blocks; left != 0; left &= left - 1) {
    int at = std::countr_zero(left);
    uint64_t count = 0;
    for (unsigned bit = 0; bit < kBits; ++bit) count |= (bits[bit] >> at & 1) << bit;
    ++((fresh >> at & 1) != 0 ? round_.fresh_hits : round_.quiet_hits)[count];
  }
  BlockMask carry = blocks & ~over(bits, kMostCount - 1);
  for (BlockMask& bit : bits) carry &= std::exchange(bit, bit ^ carry);
  counts = {.bits = bits, .latest = blocks, .round = rounds_, .halvings = halvings_};
}

void WriteCounts::end_round() {
  const bool misled = have_misled();
  const unsigned least = ceiling_ + 1;
  least_hot_chance_ =
      round_.before[least] == 0
          ? 1
          : static_cast<double>(round_.fresh_hits[least] + round_.quiet_hits[least]) /
                static_cast<double>(round_.before[least]);
  Round next{.before = round_.before};
  for (unsigned count = 0; count <= kMostCount; ++count) {
    uint64_t hits = round_.fresh_hits[count] + round_.quiet_hits[count];
    unsigned risen = std::min(count + 1, kMostCount);
    next.before[count] -= hits;
    next.before[risen] += hits;
    next.fresh[risen] += hits;
  }
  round_ = next;
  ++rounds_;
  if (!misled) return;
  halve();
  halve();
}

// While each block keeps its rate, a higher count means a higher rate, however old the writes are.
// So the blocks that are only just hot, and were quiet in the round before, should be written more
// often than the cold ones that it found written. If they are not, the wrong ones are held back.
bool WriteCounts::have_misled() const {
  auto cold = [&](const Tally& tally) {
    return static_cast<double>(std::reduce(tally.begin(), tally.begin() + ceiling_ + 1));
  };
  auto held = static_cast<double>(round_.before[ceiling_ + 1] - round_.fresh[ceiling_ + 1]);
  double held_per_cold = held / std::max(cold(round_.fresh), 1.0);
  double least = cold(round_.fresh_hits) * held_per_cold;
  double deviation = std::sqrt(least * (1 + held_per_cold));
  return static_cast<double>(round_.quiet_hits[ceiling_ + 1]) < least - kDeviations * deviation;
}

BlockMask WriteCounts::hot(ChunkIndex chunk) const {
  const std::unique_ptr<Window>& window = windows_[chunk.value / kWindowChunks];
  return window ? over(aged((*window)[chunk.value % kWindowChunks]), ceiling_) : 0;
}

BlockMask WriteCounts::over(const Bits& bits, unsigned count) {
  BlockMask blocks = 0;
  for (unsigned bit = 0; bit < kBits; ++bit)
    blocks = (count >> bit & 1) != 0 ? blocks & bits[bit] : blocks | bits[bit];
  return blocks;
}

// Half of the counts stay over the ceiling, so that the hottest blocks are still told from the rest
// after a halving.
void WriteCounts::raise_ceiling() {
  if (++ceiling_ > kMostCount / 2) halve();
}

void WriteCounts::halve() {
  ++halvings_;
  ceiling_ = std::max(ceiling_ / 2, 1U);
  for (Tally* tally : {&round_.before, &round_.fresh}) {
    for (unsigned count = 1; count <= kMostCount; ++count)
      (*tally)[count / 2] += std::exchange((*tally)[count], 0);
  }
}

}  // namespace pageferry

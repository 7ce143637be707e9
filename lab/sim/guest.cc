#include "sim/guest.h"

#include <cmath>
#include <cstring>

#include "sim/vmm.h"

namespace pageferry::sim {

Guest::Guest(World& world, size_t number)
    : world_(world),
      number_(number),
      plan_(world.plan.vms[number]),
      layout_(plan_.shapes),
      truth_(layout_.chunk_limit().value * kChunkBlocks),
      allocated_at_first_(layout_.chunk_limit().value, true),
      state_(plan_.state_bytes) {
  // Ballast comes last, and stays zeros.
  auto end = truth_.end() - (plan_.workload ? plan_.workload->ballast_bytes / kBlockBytes : 0);
  for (auto block = truth_.begin(); block != end;) {
    auto count = std::min<ptrdiff_t>(world.dice.between(1, 100), end - block);
    block = std::fill_n(block, count, draw_content());
  }
  for (size_t at = 0; at < state_.size(); at += 1000) state_[at] = std::byte(world.dice.next());
  if (plan_.hole_share > 0) punch_holes();
  if (plan_.workload) vcpus_.emplace(world, *this);
}

void Guest::punch_holes() {
  bool hole = false;
  for (ChunkIndex chunk; chunk < layout_.chunk_limit(); ++chunk) {
    if (world_.dice.one_in(3)) hole = world_.dice.fraction() < plan_.hole_share;
    if (!hole || layout_.page_bytes(chunk) != kBlockBytes) continue;
    allocated_at_first_[chunk.value] = false;
    std::fill_n(&truth_[chunk.value * kChunkBlocks], kChunkBlocks, kZeros);
  }
}

void Guest::run_on(Vmm& vmm) {
  if (runner_ == &vmm) return;
  bool at_source = vmm.role() == Role::kSource;
  world_.timeline.require(runner_ == nullptr && !is_stale_at(vmm.role()), "one runner",
                          "VM {} is resumed at the {}, but has run elsewhere", number_,
                          name_of(vmm.role()));
  has_moved_ = !at_source;
  has_stayed_ = at_source && run_ > 0;
  runner_ = &vmm;
  if (vcpus_) return vcpus_->resume(!at_source);
  for (unsigned vcpu = 0; vcpu < plan_.vcpus; ++vcpu) think();
}

void Guest::stop_on(const Vmm& vmm) {
  if (runner_ != &vmm) return;
  runner_ = nullptr;
  ++run_;
  if (vcpus_) vcpus_->pause();
}

uint64_t Guest::draw_block() {
  Dice& dice = world_.dice;
  size_t region = dice.below(plan_.shapes.size());
  double share = dice.one_in(10) ? 1 : plan_.hot_share;
  auto blocks = static_cast<uint64_t>(share * plan_.shapes[region].bytes / kBlockBytes);
  return block_at(region, dice.below(blocks) * kBlockBytes);
}

uint64_t Guest::block_at(size_t region, uint64_t offset) const {
  uint64_t block = 0;
  layout_.for_each_chunk({region, offset, kBlockBytes}, [&](ChunkIndex chunk, BlockMask mask) {
    block = chunk.value * kChunkBlocks + std::countr_zero(mask);
  });
  return block;
}

uint64_t Guest::first_block_of(PageIndex page) const {
  Footprint footprint = layout_.footprint(page);
  return footprint.chunks.first.value * kChunkBlocks + std::countr_zero(footprint.mask);
}

Extent Guest::extent_of(uint64_t block) const {
  ChunkIndex chunk{block / kChunkBlocks};
  Extent bytes = layout_.extent(ChunkRange{chunk, chunk + 1});
  return {bytes.region, bytes.offset + block % kChunkBlocks * kBlockBytes, kBlockBytes};
}

PageRange Guest::pages_of(Extent pages) const {
  PageIndex first = layout_.page_at(pages.region, pages.offset);
  return {first, first + pages.bytes / plan_.shapes[pages.region].page_bytes};
}

PageIndex Guest::page_of(uint64_t block) const {
  Extent extent = extent_of(block);
  return layout_.page_at(extent.region, extent.offset);
}

void Guest::read(const Vmm& vmm, uint64_t block) const {
  if (has_stayed_ && vmm.role() == Role::kDestination) return;
  Content found = vmm.view(block);
  world_.timeline.require(found == truth_[block], "right memory",
                          "block {} of chunk {} of VM {} holds {} at the {}, and should hold {}",
                          block % kChunkBlocks, block / kChunkBlocks, number_, found,
                          name_of(vmm.role()), truth_[block]);
}

void Guest::check_page(const Vmm& vmm, PageIndex page) const {
  uint64_t first = first_block_of(page);
  uint64_t count = layout_.footprint(page).bytes() / kBlockBytes;
  if (std::memcmp(&vmm.memory()[first], &truth_[first], count) == 0) return;
  for (uint64_t block = first; block < first + count; ++block) read(vmm, block);
}

// A vCPU slows down while nothing is sent, which keeps long outages cheap to simulate.
void Guest::think() {
  Duration quiet = world_.timeline.now() - world_.pace.last_payload();
  world_.timeline.after(world_.dice.up_to(plan_.think + quiet * plan_.vcpus / 4),
                        [this, run = run_] { operate(draw_block(), run); });
}

void Guest::operate(uint64_t block, uint64_t run) {
  if (run != run_) return;
  if (!runner_->can_touch(block))
    return runner_->trap_at(block, [=, this] { operate(block, run); });

  touch(block, world_.dice.fraction() < plan_.write_share);
  think();
}

bool Guest::touch(uint64_t block, bool writes) {
  runner_->note_touch(block);
  read(*runner_, block);
  if (!writes) return false;
  // A scenario's guest writes only new data.
  truth_[block] = vcpus_ ? truth_[block] % (kGarbage - 1) + 1 : draw_content();
  return runner_->store(page_of(block), block, truth_[block]);
}

// In a scenario, contents count the writes, each to a random record of the block.
Guest::Difference Guest::draw_difference(uint64_t block, Content before, Content after) {
  Dice& dice = world_.dice;
  if (!vcpus_) {
    if (plan_.patch_share == 0 || dice.fraction() >= plan_.patch_share) return {};
    return {static_cast<unsigned>(dice.spread(1, kBlockSlices - 2)), dice.one_in(50)};
  }
  int writes = (after - before + kGarbage - 1) % (kGarbage - 1);
  double kept = std::pow(1 - static_cast<double>(record_bytes(block)) / kBlockBytes, writes);
  auto slices = static_cast<unsigned>(std::round(kBlockSlices * (1 - kept)));
  return {slices, dice.below(1 << 16) < slices};
}

uint16_t Guest::probe(uint64_t block, Content content) const {
  if (!vcpus_ || content == kZeros) return content;
  return 1 + (content + block % kGarbage) * record_bytes(block) / kBlockBytes;
}

// How much of the block one write of a scenario changes.
uint64_t Guest::record_bytes(uint64_t block) const {
  double place = static_cast<double>(block * kBlockBytes) / plan_.workload->memory_bytes();
  uint64_t record = kSliceBytes;
  for (const guest::Group& group : plan_.workload->groups) {
    if (group.write_fraction > 0 && group.range_begin <= place && place < group.range_end)
      record = std::max(record, std::min(group.record_bytes, kBlockBytes));
  }
  return record;
}

// Some contents are common, so that a block often returns to what it held before.
Content Guest::draw_content() {
  Dice& dice = world_.dice;
  if (dice.fraction() < plan_.zero_share) return kZeros;
  return dice.between(1, dice.one_in(2) ? 2 : kGarbage - 1);
}

}  // namespace pageferry::sim

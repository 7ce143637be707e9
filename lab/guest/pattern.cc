#include "guest/pattern.h"

#include <algorithm>

namespace pageferry::guest {

Pattern::Pattern(const Workload& workload, size_t group_index)
    : group_(workload.groups[group_index]),
      key_(derive(workload.seed_for(Draw::kPattern), group_index)),
      records_(slots_in_range(group_, workload.memory_bytes(), group_.record_bytes)),
      records_per_run_(
          std::clamp<uint64_t>(group_.cluster_bytes / group_.record_bytes, 1, records_.count)),
      zipf_(records_.count - records_.count % records_per_run_, group_.theta),
      page_bytes_(std::max(workload.largest_page_bytes(), group_.record_bytes)),
      pages_(slots_in_range(group_, workload.memory_bytes(), page_bytes_)) {}

// Both ends round down, so that ranges which meet do not overlap. No range is left empty.
Pattern::Slots Pattern::slots_in_range(const Group& group, uint64_t memory_bytes,
                                       uint64_t slot_bytes) {
  auto total = static_cast<double>(memory_bytes / slot_bytes);
  auto first = static_cast<uint64_t>(group.range_begin * total);
  auto end = static_cast<uint64_t>(group.range_end * total);
  return {first, std::max<uint64_t>(end - first, 1)};
}

std::optional<uint64_t> Pattern::next(Walk& walk, Duration age) {
  auto offset_of = [&](uint64_t record) { return (records_.first + record) * group_.record_bytes; };
  switch (group_.pattern) {
    case Group::Pattern::kUniform:
      return offset_of(walk.random.below(records_.count));
    case Group::Pattern::kZipf:
      return offset_of(next_zipf(walk, age));
    case Group::Pattern::kSequential:
      return offset_of(next_sequential(walk));
    case Group::Pattern::kDistinct:
      return next_distinct(walk);
  }
  std::unreachable();
}

uint64_t Pattern::next_zipf(Walk& walk, Duration age) const {
  uint64_t shifts = group_.shift_every > 0s ? age / group_.shift_every : 0;
  uint64_t rank = zipf_.draw(walk.random);
  uint64_t run =
      shuffle(rank / records_per_run_, records_.count / records_per_run_, derive(key_, shifts));
  return run * records_per_run_ + rank % records_per_run_;
}

uint64_t Pattern::next_sequential(Walk& walk) const {
  uint64_t first = records_.count * walk.member / group_.vcpus;
  uint64_t end = records_.count * (walk.member + 1) / group_.vcpus;
  return first + walk.steps++ % std::max<uint64_t>(end - first, 1);
}

std::optional<uint64_t> Pattern::next_distinct(Walk& walk) {
  uint64_t taken = pages_taken_++;
  if (taken >= pages_.count) return std::nullopt;
  uint64_t page = pages_.first + shuffle(taken, pages_.count, key_);
  return page * page_bytes_ +
         walk.random.below(page_bytes_ / group_.record_bytes) * group_.record_bytes;
}

}  // namespace pageferry::guest

#include "vmm/library/dirty_log.h"

#include <sys/mman.h>

#include <algorithm>

#include "base/block_map.h"
#include "base/limits.h"
#include "os/memfd.h"

namespace pageferry::vmm {
namespace {

constexpr uint64_t kChunksPerCall = kGiB / kChunkBytes;

}  // namespace

Result<> DirtyLog::start(const Fd& masks) {
  stop();
  if (!is_offered()) return fail(Error::Kind::kRefused, "the VMM has no dirty log");
  uint64_t count = layout_.chunk_limit().value;
  uint64_t bytes = PF_TRY(memfd_size(masks));
  if (bytes != count * sizeof(BlockMask)) return fail("the dirty log's masks do not fit the VM");
  collected_.resize(kChunksPerCall);
  void* start = ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, masks.get(), 0);
  if (start == MAP_FAILED) return fail_errno("mapping the dirty log's masks");
  if (functions_.start(context_) != 0) {
    ::munmap(start, bytes);
    return fail("the VMM could not turn its dirty log on; see the VMM's log");
  }
  shared_ = {static_cast<BlockMask*>(start), count};
  return {};
}

Result<> DirtyLog::collect(ChunkRange chunks) {
  if (shared_.empty()) return fail("the VMM's dirty log has been turned off");
  if (chunks.limit > layout_.chunk_limit()) return fail("the VM has no such chunks");
  auto is_full = [&](ChunkIndex chunk) { return shared_[chunk.value] == kAllBlocks; };
  while (chunks.first < chunks.limit) {
    if (is_full(chunks.first)) {
      ++chunks.first;
      continue;
    }
    ChunkRange most = layout_.clip(chunks.first, std::min(chunks.size(), kChunksPerCall));
    ChunkRange step{most.first, most.first};
    while (step.limit < most.limit && !is_full(step.limit)) ++step.limit;
    auto [region, offset, bytes] = layout_.extent(step);
    std::fill_n(collected_.begin(), step.size(), 0);
    if (functions_.collect(context_, region, offset, bytes, collected_.data()) != 0) {
      stop();
      return fail("the VMM's dirty log may have missed a write; see the VMM's log");
    }
    auto masks = std::span(collected_).first(step.size());
    for (size_t i = skip_zeros(masks, 0); i < masks.size(); i = skip_zeros(masks, i + 1)) {
      shared_[step.first.value + i] |= masks[i];
    }
    chunks.first = step.limit;
  }
  return {};
}

void DirtyLog::stop() {
  if (shared_.empty()) return;
  functions_.stop(context_);
  ::munmap(shared_.data(), shared_.size_bytes());
  shared_ = {};
}

}  // namespace pageferry::vmm

#include "vmm/library/dirty_log.h"

#include <sys/mman.h>

#include <algorithm>
#include <utility>

#include "base/block_map.h"
#include "base/limits.h"
#include "os/memfd.h"

namespace pageferry::vmm {
namespace {

constexpr uint64_t kChunksPerCall = kGiB / kChunkBytes;

Result<std::span<uint64_t>> map_words(const Fd& file, uint64_t count, std::string_view what) {
  uint64_t bytes = PF_TRY(memfd_size(file));
  if (bytes != count * sizeof(uint64_t))
    return fail("the VM does not fit the dirty log's {}", what);
  void* start = ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (start == MAP_FAILED) return fail_errno("mapping the dirty log's {}", what);
  return std::span(static_cast<uint64_t*>(start), count);
}

void unmap(std::span<uint64_t> words) {
  if (!words.empty()) ::munmap(words.data(), words.size_bytes());
}

}  // namespace

Result<> DirtyLog::start(const Fd& masks) {
  stop();
  if (!is_offered()) return fail(Error::Kind::kRefused, "the VMM has no dirty log");
  collected_.assign(kChunksPerCall, 0);
  std::span mapped = PF_TRY(map_words(masks, layout_.chunk_limit().value, "masks"));
  if (functions_.start(context_) != 0) {
    unmap(mapped);
    return fail("the VMM could not turn its dirty log on; see the VMM's log");
  }
  shared_ = mapped;
  return {};
}

Result<> DirtyLog::keep_index(const Fd& index) {
  if (shared_.empty()) return fail("the VMM's dirty log has been turned off");
  if (index_) return fail(Error::Kind::kRefused, "the dirty log has an index already");
  index_words_ = PF_TRY(map_words(index, LogIndex::words_for(layout_.chunk_limit()), "index"));
  index_.emplace(index_words_, layout_.chunk_limit());
  return {};
}

Result<> DirtyLog::collect(ChunkRange chunks) {
  if (shared_.empty()) return fail("the VMM's dirty log has been turned off");
  if (chunks.limit > layout_.chunk_limit()) return fail("the VM has no such chunks");
  while (chunks.first < chunks.limit) {
    ChunkRange step = layout_.clip(chunks.first, std::min(chunks.size(), kChunksPerCall));
    step.limit = find_full(step);
    if (step.size() == 0) {
      ++chunks.first;
      continue;
    }
    auto [region, offset, bytes] = layout_.extent(step);
    if (functions_.collect(context_, region, offset, bytes, collected_.data()) != 0) {
      stop();
      return fail("the VMM's dirty log may have missed a write; see the VMM's log");
    }
    auto masks = std::span(collected_).first(step.size());
    for (size_t i = skip_zeros(masks, 0); i < masks.size(); i = skip_zeros(masks, i + 1)) {
      shared_[step.first.value + i] |= std::exchange(masks[i], 0);
      if (index_) index_->mark(step.first + i);
    }
    chunks.first = step.limit;
  }
  return {};
}

ChunkIndex DirtyLog::find_full(ChunkRange chunks) const {
  for (;; ++chunks.first) {
    chunks.first =
        index_ ? index_->find(chunks)
               : ChunkIndex{skip_zeros(shared_.first(chunks.limit.value), chunks.first.value)};
    if (chunks.first == chunks.limit || shared_[chunks.first.value] == kAllBlocks)
      return chunks.first;
  }
}

void DirtyLog::stop() {
  if (shared_.empty()) return;
  functions_.stop(context_);
  index_.reset();
  unmap(std::exchange(index_words_, {}));
  unmap(std::exchange(shared_, {}));
}

}  // namespace pageferry::vmm

#include "guest/dirty_log.h"

#include <bit>
#include <ranges>

#include "base/check.h"
#include "os/wait.h"

namespace pageferry::guest {
namespace {

// ThreadSanitizer has no model of fences, and GCC refuses to compile one for it.
[[gnu::no_sanitize("thread")]] void full_fence() { __atomic_thread_fence(__ATOMIC_SEQ_CST); }

void spin_for(Duration time) {
  for (Instant end = now() + time; now() < end;) continue;
}

}  // namespace

DirtyLog::DirtyLog(const Memory& memory, bool offered, Duration trap, bool starts_empty)
    : memory_(memory), trap_(trap), starts_empty_(starts_empty) {
  if (!offered) return;
  for (const Memory::Region& region : memory.regions()) {
    words_.emplace_back((region.bytes + kWordBytes - 1) / kWordBytes);
  }
  words_.emplace_back(memory.ballast_bytes() / kWordBytes);
  stop();
}

uint64_t DirtyLog::mark(uint64_t offset, uint64_t bytes) {
  // A writer that finds its bit set leaves no mark, so whoever clears that bit must see the write.
  full_fence();
  uint64_t marked = 0;
  for (uint64_t at = offset - offset % kBlockBytes; at < offset + bytes; at += kBlockBytes) {
    const Memory::Region& region = memory_.region_at(at);
    uint64_t block = (at - region.offset) / kBlockBytes;
    std::atomic<uint64_t>& word = words_[&region - memory_.regions().data()][block / 64];
    uint64_t bit = uint64_t{1} << block % 64;
    if (word.load() & bit) continue;
    word.fetch_or(bit);
    spin_for(trap_);
    marked += kBlockBytes;
  }
  return marked;
}

void DirtyLog::start() {
  PF_CHECK(!words_.empty() && !on_);
  admission_ = Admission::kNever;
  if (starts_empty_) {
    for (std::atomic<uint64_t>& word : std::views::join(words_)) word = 0;
  }
  on_ = true;
  ++starts_;
}

Result<> DirtyLog::collect(size_t part, uint64_t offset, uint64_t bytes, uint64_t* bitmap) {
  PF_CHECK(on_ && part < memory_.parts().size());
  const Memory::Part& where = memory_.parts()[part];
  uint64_t end = where.bytes;
  PF_CHECK(offset % kWordBytes == 0 && offset <= end && bytes <= end - offset);
  PF_CHECK(bytes % kWordBytes == 0 || offset + bytes == end);
  if (admission_ == Admission::kAtOnce) return fail("the dirty log has missed a write, as told");
  uint64_t blocks = 0;
  for (uint64_t i = 0; i * kWordBytes < bytes; ++i) {
    std::atomic<uint64_t>& word = words_[where.region][(where.offset + offset) / kWordBytes + i];
    if (word.load() == 0) continue;
    bitmap[i] = word.exchange(0);
    blocks += std::popcount(bitmap[i]);
  }
  blocks_collected_ += blocks;
  return {};
}

void DirtyLog::stop() {
  for (std::atomic<uint64_t>& word : std::views::join(words_)) word = ~uint64_t{0};
  on_ = false;
}

void DirtyLog::note_miss(Admission admission) {
  admission_ = std::max(admission_.load(), admission);
}

void DirtyLog::note_pause() {
  if (admission_ == Admission::kAfterPause) admission_ = Admission::kAtOnce;
}

}  // namespace pageferry::guest

#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/layout.h"
#include "base/log_index.h"
#include "os/fd.h"
#include "pageferry.h"

namespace pageferry::vmm {

// Turns the VMM's dirty log on and off, and passes what it holds to the agent, in masks that the
// two share. It belongs to the callback thread.
class DirtyLog {
 public:
  DirtyLog(pageferry_dirty_log functions, void* context, std::span<const RegionShape> shapes)
      : functions_(functions), context_(context), layout_(shapes) {}
  DirtyLog(const DirtyLog&) = delete;
  ~DirtyLog() { stop(); }

  // Any thread may ask this.
  bool is_offered() const { return functions_.start != nullptr; }

  Result<> start(const Fd& masks);
  // Call this before the first collection of a log that has been started.
  Result<> keep_index(const Fd& index);
  // A failure turns the log off, so that no later call succeeds, even if the agent missed this one.
  Result<> collect(ChunkRange chunks);
  void stop();

 private:
  // The first of these chunks whose mask is full, or else their limit.
  ChunkIndex find_full(ChunkRange chunks) const;

  const pageferry_dirty_log functions_;
  void* const context_;
  const Layout layout_;
  std::span<BlockMask> shared_;  // Empty while the log is off.
  std::span<uint64_t> index_words_;
  std::optional<LogIndex> index_;
  std::vector<BlockMask> collected_;  // All zero between calls.
};

}  // namespace pageferry::vmm

#pragma once

#include <optional>

#include "core/transfer/piece.h"
#include "wire/frames.h"

namespace pageferry {

// Decides for which of a channel's batches the destination is asked what it holds of their blocks,
// so that they can go as patches.
class TagAsker {
 public:
  // The source has the tags of the chunks before `kept_limit`.
  explicit TagAsker(ChunkIndex kept_limit = {}) : kept_limit_(kept_limit) {}

  bool lacks_tags(const Batch& batch) const;
  // Nothing, if asking seems not worth it.
  std::optional<wire::TagRequest> ask(const Batch& batch, uint64_t serial);
  // What came of a batch that was answered.
  void handle_outcome(bool patched);

 private:
  BlockMask untagged(const Piece& piece) const;

  const ChunkIndex kept_limit_;
  // While data is all new, ever more batches go without asking for each that does.
  unsigned backoff_ = 0;
  unsigned to_skip_ = 0;
};

}  // namespace pageferry

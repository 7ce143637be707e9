#pragma once

#include "base/check.h"
#include "core/transfer/block_table.h"
#include "driver/scanner.h"
#include "fuzz/input.h"

namespace pageferry::fuzz {

// A guest's writes, and a dirty log that takes every liberty of the C API: it reports too much, and
// while the VM runs, too late. The agent's real LogScanner reads it.
class LoggedGuest {
 public:
  explicit LoggedGuest(const Layout& layout)
      : layout_(layout), logged_(layout.chunk_limit().value), stale_(logged_.size()) {}

  void write(Input& input) {
    size_t chunk = input.number() % logged_.size();
    BlockMask blocks = input.mask();
    logged_[chunk] |= blocks;
    stale_[chunk] |= blocks;
  }

  void start_log(WatchId watch) {
    scanner_.emplace(std::make_unique<Masks>(logged_.size()), layout_, watch);
    std::ranges::fill(logged_, 0);
  }
  void stop_log() { scanner_.reset(); }
  bool is_logging() const { return scanner_.has_value(); }

  // The VMM's half of a scan. The agent may never come to the other.
  void collect(const Scan& scan, Input& input) {
    collected_ = scanner_->to_collect(scan);
    if (!collected_) return;
    PF_CHECK(layout_.chunk_limit() >= collected_->limit);
    BlockMask in_time = scan.last ? kAllBlocks : input.mask();
    BlockMask too_much = input.rarely() ? input.mask() : 0;
    std::span masks = scanner_->log().masks();
    for (size_t chunk = collected_->first.value; chunk < collected_->limit.value; ++chunk) {
      masks[chunk] |= (logged_[chunk] & in_time) | too_much;
      if (masks[chunk] != 0) scanner_->log().index().mark({chunk});
      logged_[chunk] &= ~in_time;
    }
  }

  // Puts right what a hostile tracker has `found`, as far as the VM's safety rests on it.
  void scan(const Scan& scan, Findings& found) {
    if (scanner_ && collected_) scanner_->handle_collected(scan, *collected_);
    if (scanner_) {
      found.written.clear();
      scanner_->scan(found);
    } else if (scan.last) {
      found.written = WrittenPages(layout_, scan.chunks).list();
    }
    std::erase_if(found.holes, [&](ChunkRange hole) { return stale_[hole.first.value] != 0; });
  }

  void handle_read(const Piece& piece) {
    if (!piece.final) stale_[piece.chunk.value] &= ~piece.doubtful();
  }

  // Whether any of these blocks was written after precopy last read it.
  bool has_stale(ChunkIndex chunk, BlockMask blocks) const {
    return (stale_[chunk.value] & blocks & layout_.blocks(chunk)) != 0;
  }

 private:
  // The fuzzer gives the VMM its commands itself.
  struct Masks : driver::DirtyLog {
    explicit Masks(size_t chunks) : shared(chunks), index_words(LogIndex::words_for({chunks})) {}

    std::span<BlockMask> masks() override { return shared; }
    LogIndex index() override { return {index_words, {shared.size()}}; }
    bool is_indexed() const override { return true; }
    void start(driver::Vmm::Done) override {}
    void collect(ChunkRange, driver::Vmm::Done) override {}

    std::vector<BlockMask> shared;
    std::vector<uint64_t> index_words;
  };

  const Layout& layout_;
  std::vector<BlockMask> logged_;
  std::vector<BlockMask> stale_;
  std::optional<driver::LogScanner> scanner_;
  std::optional<ChunkRange> collected_;
};

}  // namespace pageferry::fuzz

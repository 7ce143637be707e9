#pragma once

#include "core/testing.h"
#include "core/transfer/sweep.h"

namespace pageferry {

inline constexpr Extent kEverything{0, 0, 2 * kChunkBytes};

// A block table and its sweep, with scans that find what a test says.
class BlockTableTest : public testing::Test {
 protected:
  explicit BlockTableTest(RegionShape shape = {2 * kChunkBytes, kBlockBytes})
      : test_{{}, {shape}} {}

  // A scan of precopy reports written pages, and the last one unwritten pages.
  Findings findings(const Scan& scan, const std::vector<Extent>& reported) const {
    Findings found(scan);
    found.watch = watch_;
    WrittenPages written(table_->layout(), scan.chunks);
    written.mark(table_->layout().extent(scan.chunks), scan.last);
    for (Extent extent : reported) written.mark(extent, !scan.last);
    found.written = written.list();
    return found;
  }

  void scan(const std::vector<Extent>& reported) {
    Scan next = sweep_->next_scan().value();
    sweep_->handle_scanned(next, findings(next, reported));
  }

  void scan_and_find_only_holes() {
    Scan next = sweep_->next_scan().value();
    Findings found(next);
    found.holes = {next.chunks};
    sweep_->handle_scanned(next, found);
  }

  std::optional<MostOf> take_clean() { return table_->take_clean_range(exceptions_); }

  void restart_agent() { watch_ = sweep_.emplace(table_.emplace(test_.ledger)).begin_watch(); }

  std::optional<Piece> take_next() {
    return sweep_->take_next({{sweep_->position(), sweep_->position() + 1}});
  }

  void release(const Piece& piece) {
    table_->release(piece);
    sweep_->handle_released(piece);
  }

  // Delivers all that the sweep gives.
  std::vector<Piece> sweep() {
    std::vector<Piece> pieces;
    while (std::optional<Piece> piece = take_next()) {
      table_->handle_delivered(*piece);
      pieces.push_back(*piece);
    }
    return pieces;
  }

  std::vector<Piece> precopy(const std::vector<Extent>& written) {
    sweep_->begin_pass();
    scan(written);
    return sweep();
  }

  TestLedger test_;
  std::vector<ChunkBlocks> exceptions_;
  std::optional<BlockTable> table_{test_.ledger};
  std::optional<Sweep> sweep_{*table_};
  WatchId watch_ = sweep_->begin_watch();
};

}  // namespace pageferry

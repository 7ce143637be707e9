#pragma once

#include <optional>
#include <vector>

#include "core/stock.h"

namespace pageferry {

// The pages that one VM's vCPUs wait for, and the order in which to send them.
//
// A page is finished before the next is begun. The next is the one that is due first, and a page is
// due sooner the fewer bytes it has for each vCPU that it frees. Waiting brings every page to the
// front in the end. Smaller pages overtake a larger one, which keeps a share.
class Demand {
 public:
  explicit Demand(Stock& stock);

  // Returns true if the request is news.
  bool handle_request(const Footprint& page, uint32_t waiters, Rate link, Instant now);

  // The same for a few blocks, which are to be lent.
  bool handle_borrow(const Footprint& blocks, Rate link, Instant now);

  bool empty() const { return pages_.empty(); }
  // True if take() may give something.
  bool is_open() const;
  // Loans do not count: the lane that is asked for one sends it sooner than it could wake another.
  bool wants_help() const;
  std::optional<Piece> take();

  // The blocks of `chunk` that are waited for, on to the end of their page if it is a huge one.
  Footprint wanted(ChunkIndex chunk) const;
  bool wants(const Piece& piece) const { return (wanted(piece.chunk).mask & piece.blocks) != 0; }
  void handle_delivered(const Piece& piece);
  void handle_released(const Piece& piece);

 private:
  struct Page {
    Footprint footprint;
    ChunkIndex next;  // What lies before this is final, or on its way.
    Instant asked;
    Instant due;
    bool begun = false;
    bool borrowed = false;

    bool is_open() const { return next < footprint.chunks.limit; }
  };

  Page* choose();
  std::optional<Piece> take_from(Page& page);

  Stock& stock_;
  std::vector<Page> pages_;  // Oldest first.
  uint64_t overtaking_bytes_ = 0;
};

}  // namespace pageferry

#include "core/transfer/block_table.h"

#include <algorithm>
#include <utility>

namespace pageferry {
namespace {

// Where little is dirty, scans run this far ahead, so that the link never waits for one.
constexpr uint64_t kLeastBytesAhead = 8 * kMiB;
// A stretch with more than this to send is heavy.
constexpr uint64_t kLightBytes = kStretchBytes / 4;

}  // namespace

BlockTable::BlockTable(BlockLedger& ledger, bool verify)
    : ledger_(ledger),
      layout_(ledger.layout()),
      clean_(layout_),
      taken_masks_(layout_.chunk_limit().value),
      taken_(taken_masks_),
      aside_(stretch_count(layout_)),
      deferred_(aside_.size()),
      heat_(layout_.chunk_limit().value),
      verified_(verify ? layout_.chunk_limit().value : 0),
      settled_bytes_(ledger.settled().bytes()) {}

void BlockTable::begin_pass(bool without_aside, bool without_hot) {
  PF_CHECK(!frozen_);
  earlier_pieces_ = pieces_taken_;
  if (std::exchange(sweeping_, true)) stop_deferring();
  if (!without_aside && std::exchange(aside_count_, 0) > 0) aside_.assign(aside_.size(), false);
  without_aside_ = without_aside;
  without_hot_ = without_hot;
  scanned_ = sweep_ = {};
  bytes_ahead_ = swept_bytes_ = 0;
}

void BlockTable::begin_last_pass(Later later) {
  PF_CHECK(pieces_taken_ == 0);
  begin_pass(later == Later::kAside);
  stop_deferring();
  deferring_ = later == Later::kHeavy;
  later_ = later;
  frozen_ = true;
  // With nothing clean, and no holes to be found, the last scan could vouch for nothing.
  bool can_vouch = any_clean_ || layout_.has_pages_of(kBlockBytes);
  if (!can_vouch) scanned_ = announced_ = layout_.chunk_limit();
}

void BlockTable::include_all() {
  if (without_aside_ || deferring_) sweep_ = {};
  without_aside_ = deferring_ = false;
}

void BlockTable::defer(StretchIndex stretch) {
  if (deferring_ && !frozen_ && first_chunk_of(stretch) >= sweep_) note_deferred(stretch);
}

void BlockTable::note_deferred(StretchIndex stretch) {
  deferred_count_ += deferred_[stretch.value] ? 0 : 1;
  deferred_[stretch.value] = true;
}

void BlockTable::stop_deferring() {
  deferring_ = false;
  if (std::exchange(deferred_count_, 0) > 0) deferred_.assign(deferred_.size(), false);
}

void BlockTable::set_aside(StretchIndex stretch, bool aside) {
  PF_CHECK(!frozen_);
  if (aside_[stretch.value] == aside) return;
  aside_[stretch.value] = aside;
  aside_count_ = aside ? aside_count_ + 1 : aside_count_ - 1;
}

std::vector<StretchIndex> BlockTable::left_aside(ChunkRange chunks) const {
  std::vector<StretchIndex> stretches;
  if (!without_aside_ || aside_count_ == 0) return stretches;
  for (StretchIndex stretch{divide_up(chunks.first.value, kStretchChunks)};
       stretch < stretch_of(chunks.limit); ++stretch) {
    if (is_aside(stretch)) stretches.push_back(stretch);
  }
  return stretches;
}

bool BlockTable::pass_is_done() const {
  return frozen_ ? remaining_bytes() == 0 : sweep_ == layout_.chunk_limit() && pieces_taken_ == 0;
}

WatchId BlockTable::begin_watch() {
  if (!frozen_) {
    scanned_ = sweep_ = {};
    bytes_ahead_ = 0;
  }
  return clean_.begin_watch();
}

std::optional<Scan> BlockTable::next_scan() const {
  if (!sweeping_ || scanned_ == layout_.chunk_limit()) return {};
  if (frozen_) return Scan{layout_.clip(scanned_, kBitmapChunks), true};
  // A page that is protected early only has more time to be written again.
  if (scanned_ - sweep_ > kWindowChunks && bytes_ahead_ >= kLeastBytesAhead) return {};
  static_assert(kBitmapChunks * kChunkBytes % kGiB == 0, "a scan covers whole pages");
  return Scan{found_little_ ? layout_.clip(scanned_, kBitmapChunks) : layout_.window(scanned_),
              false};
}

bool BlockTable::may_find_holes(ChunkRange chunks, Tracking tracking) const {
  for (ChunkIndex chunk = chunks.first; chunk < chunks.limit; ++chunk) {
    if (tracking == Tracking::kLog && clean_.is_watched(chunk) && clean_[chunk] != 0) continue;
    if (!ledger_.may_have_sent(chunk)) return true;
  }
  return false;
}

void BlockTable::handle_scanned(const Scan& scan, Findings findings) {
  const Findings found = clean_.handle_scanned(scan, std::move(findings));
  for (size_t i = 0; i < scan.chunks.size(); ++i) {
    ChunkIndex chunk = scan.chunks.first + i;
    if (!verified_.empty() && scan.last) doubt(chunk, kAllBlocks);
    if (!verified_.empty()) verified_[chunk.value].vouched &= ~found.written[i];
    if (!verified_.empty() && scan.last) count_missed(chunk);
    if (found.hole[i] && !ledger_.may_have_sent(chunk))
      clean_.handle_read(chunk, layout_.blocks(chunk));
  }
  if (scan.last != frozen_) return;
  if (without_hot_) note_heat(scan, found);
  if (later_ == Later::kHeavy && deferring_) mark_heavy(scan.chunks);
  uint64_t ahead_before = bytes_ahead_;
  for (ChunkIndex chunk = scan.chunks.first; !frozen_ && chunk < scan.chunks.limit; ++chunk) {
    if (clean_[chunk] == kAllBlocks || is_left_out(chunk)) continue;
    uint64_t bytes = bytes_of(layout_.blocks(chunk) & ~clean_[chunk]);
    uint64_t due_bytes = bytes_of(due(chunk));
    bytes_ahead_ += due_bytes;
    hot_bytes_ += bytes - due_bytes;
  }
  found_little_ = bytes_ahead_ - ahead_before < kLeastBytesAhead / 2;
  scanned_ = scan.chunks.limit;
  skip_idle_chunks();
}

void BlockTable::note_heat(const Scan& scan, const Findings& found) {
  for (size_t i = 0; i < scan.chunks.size(); ++i) {
    Heat& heat = heat_[scan.chunks.first.value + i];
    // What is set aside counts as written only because it is not watched.
    BlockMask written = is_left_out(scan.chunks.first + i) ? 0 : found.written[i];
    heat = {written, written & heat.written};
  }
}

void BlockTable::mark_heavy(ChunkRange chunks) {
  for (ChunkIndex chunk = chunks.first; chunk < chunks.limit;) {
    StretchIndex stretch = stretch_of(chunk);
    uint64_t bytes = 0;
    for (; chunk < chunks.limit && stretch_of(chunk) == stretch; ++chunk) {
      if (clean_[chunk] != kAllBlocks) bytes += bytes_of(~clean_[chunk]);
    }
    if (bytes > kLightBytes) note_deferred(stretch);
  }
}

std::optional<Piece> BlockTable::take_next(const Footprint& leave, Room room) {
  if (!can_sweep()) return {};
  bool has_due = (due(sweep_) & ~leave.mask) != 0;
  std::optional<Piece> piece = take_due(sweep_, ~leave.mask, room);
  if (!has_due) sweep_ = leave.chunks.limit;
  skip_idle_chunks();
  return piece;
}

std::optional<Piece> BlockTable::take_due(ChunkIndex chunk, BlockMask blocks, Room room) {
  blocks &= due(chunk);
  if (std::cmp_less_equal(std::popcount(blocks), room.blocks)) return take(chunk, blocks);
  if (!room.may_split) return {};
  return take(chunk, blocks & first_blocks(std::countr_zero(blocks) + room.blocks));
}

std::optional<Piece> BlockTable::take(ChunkIndex chunk, BlockMask blocks) {
  blocks &= available(chunk);
  if (blocks == 0) return {};

  // Out of turn, before the last scan has come by, nothing vouches for a clean block.
  if (chunk >= scanned_) doubt(chunk, blocks);
  BlockMask& fingerprinted = ledger_.fingerprinted()[chunk];
  Piece piece{chunk, blocks, fingerprinted & blocks, clean_.proven(chunk, blocks), frozen_};
  // Until precopy hears that a piece has arrived, the destination may hold any mix of old and new.
  if (!frozen_) fingerprinted &= ~blocks;
  // They are read after this, so a scan that comes while they are on their way can still doubt
  // them.
  if (!frozen_) clean_.handle_read(chunk, blocks);
  ledger_.note_sending(chunk);
  taken_[chunk] |= blocks;
  ++pieces_taken_;
  bytes_ahead_ -= std::min(bytes_ahead_, bytes_of(blocks));
  return piece;
}

void BlockTable::handle_sent(const Piece& piece) {
  PF_CHECK((piece.changes.data & piece.changes.zeros) == 0 &&
           ((piece.changes.data | piece.changes.zeros) & ~piece.blocks) == 0);
  Changes changes = piece.changes;
  if (piece.final && !verified_.empty()) {
    // A clean block that has no fingerprint was a hole, so zeros are no change.
    verified_[piece.chunk.value].changed |= changes.data | (changes.zeros & piece.comparable);
    if (piece.chunk < scanned_) count_missed(piece.chunk);
  }
}

// The blocks have to be compared though they may be clean.
void BlockTable::doubt(ChunkIndex chunk, BlockMask blocks) {
  if (!verified_.empty()) verified_[chunk.value].vouched |= clean_[chunk] & blocks;
  clean_.doubt(chunk, blocks);
}

// A fault may have a chunk compared before the last scan has come by, so either can be first.
void BlockTable::count_missed(ChunkIndex chunk) {
  auto& [vouched, changed] = verified_[chunk.value];
  missed_blocks_ += std::popcount(vouched & changed);
  vouched &= ~changed;
}

void BlockTable::handle_delivered(const Piece& piece) {
  // What was read before the pause never counts after it.
  PF_CHECK(is_taken(piece) && piece.final == frozen_);
  taken_[piece.chunk] &= ~piece.blocks;
  count_off_piece();
  if (piece.final) return settle(piece.chunk, piece.blocks);
  ledger_.fingerprinted()[piece.chunk] |= piece.blocks;
  any_clean_ = true;
}

void BlockTable::release(const Piece& piece) {
  PF_CHECK(is_taken(piece));
  taken_[piece.chunk] &= ~piece.blocks;
  count_off_piece();
  if (!piece.final) clean_.doubt(piece.chunk, piece.blocks);
  sweep_ = std::min(sweep_, piece.chunk);
}

void BlockTable::count_off_piece() {
  --pieces_taken_;
  if (earlier_pieces_ > 0) --earlier_pieces_;
}

void BlockTable::release_part(Piece& piece, BlockMask blocks) {
  ++pieces_taken_;
  Piece part = piece;
  part.blocks &= blocks;
  release(part);
  piece.blocks &= ~blocks;
}

std::optional<ChunkRange> BlockTable::take_clean_bitmap() {
  if (!has_clean_bitmap()) return {};
  ChunkRange chunks = layout_.clip(announced_, std::min(kBitmapChunks, scanned_ - announced_));
  announced_ = chunks.limit;
  if (std::ranges::none_of(clean_masks(chunks), std::identity())) return {};
  ++clean_bitmaps_taken_;
  return chunks;
}

void BlockTable::handle_clean_bitmap_delivered(ChunkRange chunks) {
  PF_CHECK(clean_bitmaps_taken_ > 0 && frozen_);
  std::span masks = clean_masks(chunks);
  for (size_t i = 0; i < masks.size(); ++i) settle(chunks.first + i, masks[i]);
  --clean_bitmaps_taken_;
}

void BlockTable::release_clean_bitmap(ChunkRange chunks) {
  PF_CHECK(clean_bitmaps_taken_ > 0);
  announced_ = std::min(announced_, chunks.first);
  --clean_bitmaps_taken_;
}

uint64_t BlockTable::remaining_bytes() const {
  uint64_t done = frozen_ ? settled_bytes_ : swept_bytes_;
  return layout_.bytes() - std::min(done, layout_.bytes());
}

BlockMask BlockTable::available(ChunkIndex chunk) const {
  return layout_.blocks(chunk) & ~taken_[chunk] & ~ledger_.settled()[chunk];
}

BlockMask BlockTable::doubtful(ChunkIndex chunk) const {
  return available(chunk) & (chunk < scanned_ ? ~clean_[chunk] : kAllBlocks);
}

BlockMask BlockTable::due(ChunkIndex chunk) const {
  if (clean_[chunk] == kAllBlocks || is_left_out(chunk)) return 0;
  return available(chunk) & ~clean_[chunk] & ~(without_hot_ ? heat_[chunk.value].hot : 0);
}

ChunkIndex BlockTable::first_due(ChunkIndex from, ChunkIndex limit) const {
  for (limit = std::min(limit, layout_.chunk_limit()); from < limit && due(from) == 0;) ++from;
  return from;
}

void BlockTable::skip_idle_chunks() {
  sweep_ = first_due(sweep_, std::min(scanned_, sweep_ + kLongestWalk));
  // The sweep goes through memory twice, and the second time is for the deferred share.
  double swept = static_cast<double>(sweep_.value) / static_cast<double>(taken_masks_.size());
  double deferred = static_cast<double>(deferred_count_) / static_cast<double>(deferred_.size());
  double done = deferring_ ? swept * (1 - deferred) : 1 - deferred * (1 - swept);
  swept_bytes_ =
      std::max(swept_bytes_, static_cast<uint64_t>(done * static_cast<double>(layout_.bytes())));
  if (deferring_ && sweep_ == layout_.chunk_limit()) {
    deferring_ = false;
    if (deferred_count_ > 0) sweep_ = {};
  }
}

void BlockTable::settle(ChunkIndex chunk, BlockMask blocks) {
  BlockMask& settled = ledger_.settled()[chunk];
  settled_bytes_ += bytes_of(blocks & ~settled);
  settled |= blocks;
}

}  // namespace pageferry

#include "agent/migration/audit.h"

#include <algorithm>
#include <atomic>
#include <bit>

#include "agent/migration/comparer.h"
#include "os/thread.h"

namespace pageferry {
namespace {

// A thread takes this much at a time, and so gives up within a few milliseconds.
constexpr uint64_t kStripeChunks = 16 * kMiB / kChunkBytes;

class Auditor {
 public:
  Auditor(const Ledger& ledger, const GuestMemory& memory, const BlocksOf& trusted)
      : ledger_(ledger), memory_(memory), trusted_(trusted), comparer_(ledger) {}

  // Any number of threads may call this at once. Each returns when no stripe is left.
  void run(const std::function<bool()>& gives_up) {
    const Layout& layout = ledger_.layout();
    for (ChunkIndex first; (first = {next_.fetch_add(kStripeChunks)}) < layout.chunk_limit();) {
      if (gives_up()) return is_complete_.store(false);
      ChunkIndex limit = std::min(first + kStripeChunks, layout.chunk_limit());
      for (ChunkIndex chunk = first; chunk < limit; ++chunk) check(chunk);
    }
  }

  AuditResult result() const { return {stale_blocks_, is_complete_}; }

 private:
  void check(ChunkIndex chunk) {
    BlockMask blocks = trusted_(chunk);
    if (blocks == 0) return;
    BlockMask sent = ledger_.may_have_sent(chunk) ? blocks & with_fingerprints(chunk) : 0;
    // A memory error in the ledger turns fingerprints into zeros.
    BlockMask forgotten = blocks & ~sent & ledger_.fingerprinted()[chunk];
    if (forgotten != 0) is_complete_ = false;
    if (sent != 0) check_unchanged(chunk, sent);
    if (BlockMask holes = blocks & ~sent & ~forgotten) check_zeros(chunk, holes);
  }

  BlockMask with_fingerprints(ChunkIndex chunk) const {
    BlockMask blocks = 0;
    std::span fingerprints = ledger_.fingerprints(chunk);
    for (size_t index = 0; index < fingerprints.size(); ++index)
      blocks |= BlockMask{fingerprints[index] != Fingerprint{}} << index;
    return blocks;
  }

  void check_unchanged(ChunkIndex chunk, BlockMask blocks) {
    Piece piece{.chunk = chunk, .blocks = blocks, .comparable = blocks};
    comparer_.compare(piece, memory_);
    if (!piece.compared) return is_complete_.store(false);
    if (piece.doubtful() != 0) stale_blocks_ += std::popcount(piece.doubtful());
  }

  void check_zeros(ChunkIndex chunk, BlockMask blocks) {
    static constexpr std::array<std::byte, kBlockBytes> kZeros{};
    auto [region, offset, bytes] = ledger_.layout().extent(ChunkRange{chunk, chunk + 1});
    if (next_data(memory_.files()[region], offset, offset + bytes, kChunkBytes) >= offset + bytes)
      return;
    std::array<std::byte, kBlockBytes> block;
    for (BlockMask left = blocks; left != 0; left &= left - 1) {
      if (!memory_.peek(region, offset + std::countr_zero(left) * kBlockBytes, block))
        return is_complete_.store(false);
      if (block != kZeros) ++stale_blocks_;
    }
  }

  const Ledger& ledger_;
  const GuestMemory& memory_;
  const BlocksOf& trusted_;
  const Comparer comparer_;
  std::atomic<uint64_t> next_ = 0;
  std::atomic<uint64_t> stale_blocks_ = 0;
  std::atomic<bool> is_complete_ = true;
};

}  // namespace

AuditResult audit_memory(const Ledger& ledger, const GuestMemory& memory, const BlocksOf& trusted,
                         unsigned threads, const std::function<bool()>& gives_up) {
  Auditor auditor(ledger, memory, trusted);
  uint64_t stripes = divide_up(ledger.layout().chunk_limit().value, kStripeChunks);
  ThreadGroup group;
  for (uint64_t count = std::clamp<uint64_t>(threads, 1, stripes); count > 0; --count) {
    group.spawn([&] {
      make_punctual("audit", Precedence::kOrdinary);
      auditor.run(gives_up);
    });
  }
  group.wait();
  return auditor.result();
}

}  // namespace pageferry

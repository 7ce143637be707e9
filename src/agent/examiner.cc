#include "agent/examiner.h"

#include <intel-ipsec-mb.h>

#include <cstring>

namespace pageferry {
namespace {

bool is_zero(const std::byte* block) {
  return block[0] == std::byte{0} && std::memcmp(block, block + 1, kBlockBytes - 1) == 0;
}

}  // namespace

struct Examiner::Workspace {
  alignas(kBlockBytes) std::byte copy[kChunkBytes];
  alignas(64) gcm_key_data key;
  ghash_t ghash;
};

Examiner::Examiner(const FingerprintKey& key)
    : workspace_(std::make_unique_for_overwrite<Workspace>()) {
  IMB_MGR* routines = alloc_mb_mgr(0);
  PF_CHECK(routines != nullptr);
  init_mb_mgr_auto(routines, nullptr);
  IMB_GHASH_PRE(routines, key.data(), &workspace_->key);
  workspace_->ghash = routines->ghash;
  free_mb_mgr(routines);
}

Examiner::~Examiner() = default;

Changes Examiner::examine(const Piece& piece, const std::byte* chunk,
                          std::span<Fingerprint, kChunkBlocks> fingerprints) {
  examined_ = piece.final ? chunk : workspace_->copy;
  Changes changes;
  BlockMask doubtful = piece.blocks & ~piece.unchanged;
  // Most blocks are seen not to be zero by their first bytes, so fetch all of those at once.
  for (BlockMask left = doubtful; left != 0; left &= left - 1) {
    __builtin_prefetch(chunk + std::countr_zero(left) * kBlockBytes);
  }
  for (BlockMask left = doubtful; left != 0; left &= left - 1) {
    unsigned index = std::countr_zero(left);
    BlockMask bit = BlockMask{1} << index;
    uint64_t offset = index * kBlockBytes;
    // If the guest is writing the block right now, the next scan says so.
    if ((piece.comparable & bit) != 0 && hash(chunk + offset) == fingerprints[index]) continue;

    const std::byte* block = examined_ + offset;
    if (!piece.final) {
      std::memcpy(workspace_->copy + offset, chunk + offset, kBlockBytes);
      fingerprints[index] = hash(block);
    }
    (is_zero(block) ? changes.zeros : changes.data) |= bit;
  }
  return changes;
}

Fingerprint Examiner::hash(const std::byte* block) const {
  Fingerprint fingerprint{};
  workspace_->ghash(&workspace_->key, block, kBlockBytes, fingerprint.data(), sizeof fingerprint);
  return fingerprint;
}

}  // namespace pageferry

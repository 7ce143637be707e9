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
  for (BlockMask left = piece.blocks & ~piece.unchanged; left != 0; left &= left - 1) {
    unsigned index = std::countr_zero(left);
    BlockMask bit = BlockMask{1} << index;
    uint64_t offset = index * kBlockBytes;
    if (!piece.final) std::memcpy(workspace_->copy + offset, chunk + offset, kBlockBytes);

    const std::byte* block = examined_ + offset;
    bool comparable = (piece.comparable & bit) != 0;
    if (comparable || !piece.final) {
      Fingerprint fingerprint = hash(block);
      if (comparable && fingerprint == fingerprints[index]) continue;
      if (!piece.final) fingerprints[index] = fingerprint;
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

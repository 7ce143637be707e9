#pragma once

#include <cstdlib>
#include <memory>

#include "delta/patcher.h"
#include "delta/tags.h"
#include "driver/seam/leaving_vm.h"
#include "sim/migration.h"

// The real code of src/delta, run on the bytes that contents stand for. That takes a microsecond
// for each block, so only the family `deltas` does it. Elsewhere a content is its own fingerprint.
namespace pageferry::sim {

// What one agent has for a leaving VM. It lasts longer than its readers.
class RealDeltas {
 public:
  RealDeltas(Migration& migration, const Vmm& vmm);

  std::unique_ptr<driver::BatchReader> make_reader();
  void note_tags(const wire::TagReply& reply) { tags_.store(reply); }
  // The blocks of the piece that still match their fingerprints.
  BlockMask find_unchanged(const Piece& piece) const;

 private:
  Migration& migration_;
  const Vmm& vmm_;
  const Fingerprinter hash_;
  const uint64_t kept_blocks_;
  const size_t tag_bytes_;
  const std::unique_ptr<std::byte, decltype(&std::free)> tag_memory_;
  TagStore tags_;
};

// As Patcher::apply().
bool apply_real_patch(const Patcher& patcher, const wire::Patch& patch, Content& content);

}  // namespace pageferry::sim

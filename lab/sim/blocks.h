#pragma once

#include <cstddef>
#include <span>

#include "sim/content.h"

// The bytes that each Content stands for, where the simulator runs the real code of src/delta.
//
// Each bit of a content stands for one way in which a database changes a block. So two contents may
// differ in a few slices or in all, in rows that have shifted, in words that have become zero, or
// in a slice that keeps its tag.
namespace pageferry::sim {

using Block = std::span<const std::byte, kBlockBytes>;

Block block_of(Content content);
// Any bytes that are no content's are kGarbage.
Content content_of(Block block);

}  // namespace pageferry::sim

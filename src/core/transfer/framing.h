#pragma once

#include <variant>

#include "core/driving.h"
#include "core/transfer/in_flight.h"

namespace pageferry {

using ChunkFrames = FixedVector<wire::Chunk, kMaxBatchChunks>;

// A lane's next step at the source. A Batch has to be examined, and handed back with its changes.
// Frames have to be sent, with their payloads.
using SourceStep = std::variant<Wait, HangUp, Batch, ChunkFrames, wire::Frame>;

// The frames that carry a payload, numbered from `first` on. It notes those numbers in `flight`.
// The frame of a clean range points into `exceptions`.
SourceStep frames_of(InFlight& flight, Sequence first, std::span<const ChunkBlocks> exceptions,
                     const UnsentState& state);

// What such frames take on the link, with their payloads.
uint64_t link_bytes(const SourceStep& frames);
// The memory that they account for, whether or not it travels. It is 0 for any other step.
uint64_t covered_bytes(const SourceStep& step);

}  // namespace pageferry

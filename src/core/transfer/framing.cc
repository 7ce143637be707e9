#include "core/transfer/framing.h"

namespace pageferry {
namespace {

wire::Patches patches_of(const Batch& batch, const InFlight& flight) {
  wire::Patches frame{flight.sequence, batch[0].final, static_cast<uint32_t>(flight.payload_bytes)};
  for (const Piece& piece : batch) {
    frame.updates.push_back({piece.chunk, piece.blocks, piece.changes.data, piece.changes.zeros});
  }
  return frame;
}

}  // namespace

SourceStep frames_of(InFlight& flight, Sequence first, std::span<const ChunkBlocks> exceptions,
                     const UnsentState& state) {
  flight.first = flight.sequence = first;
  if (const auto* chunks = std::get_if<ChunkRange>(&flight.payload))
    return wire::CleanRange{first, {*chunks, exceptions}};
  if (const auto* part = std::get_if<UnsentState::Part>(&flight.payload))
    return state.frame_of(*part, first);

  const Batch& batch = std::get<Batch>(flight.payload);
  if (flight.patched) return patches_of(batch, flight);
  flight.sequence = first + (batch.size() - 1);
  ChunkFrames frames;
  for (const Piece& piece : batch) {
    Sequence sequence = first + frames.size();
    frames.push_back({sequence, piece.chunk, piece.blocks, piece.changes.data, piece.changes.zeros,
                      piece.final, sequence != flight.sequence});
  }
  return frames;
}

uint64_t link_bytes(const SourceStep& frames) {
  if (const auto* frame = std::get_if<wire::Frame>(&frames)) return wire::link_bytes(*frame);
  uint64_t bytes = 0;
  for (const wire::Chunk& chunk : std::get<ChunkFrames>(frames)) bytes += wire::link_bytes(chunk);
  return bytes;
}

uint64_t covered_bytes(const SourceStep& step) {
  uint64_t bytes = 0;
  const auto* frame = std::get_if<wire::Frame>(&step);
  if (const auto* chunks = std::get_if<ChunkFrames>(&step)) {
    for (const wire::Chunk& chunk : *chunks) bytes += bytes_of(chunk.blocks);
  } else if (const auto* patches = std::get_if<wire::Patches>(frame)) {
    for (const wire::Update& update : patches->updates) bytes += bytes_of(update.blocks);
  } else if (const auto* range = std::get_if<wire::CleanRange>(frame)) {
    bytes = (range->clean.chunks.size() - range->clean.exceptions.size()) * kChunkBytes;
    for (ChunkBlocks exception : range->clean.exceptions) bytes += bytes_of(exception.blocks);
  }
  return bytes;
}

}  // namespace pageferry

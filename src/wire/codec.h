#pragma once

#include <array>
#include <cstddef>
#include <span>

#include "base/result.h"
#include "wire/frames.h"

namespace pageferry::wire {

inline constexpr size_t kPrefixBytes = 8;
inline constexpr size_t kChecksumBytes = 8;
inline constexpr size_t kMaxFrameBytes = 33 * kKiB;

using FrameBuffer = std::array<std::byte, kMaxFrameBytes>;

// Returns the part of `buffer` that now holds the frame.
std::span<const std::byte> encode(const Frame& frame, FrameBuffer& buffer);

// Turns a connection's bytes into frames, and is the only code that parses them. It asks for no
// byte beyond the frame, so that a payload can be read straight into its place.
//
// It refuses whatever is wrong in itself. Whether a frame fits the VM and the migration's state is
// for the core to say.
class Decoder {
 public:
  // Where the next bytes go. It is never empty.
  std::span<std::byte> space();

  // Takes `count` bytes that were put in space(). Returns the frame that they complete, if any,
  // which is valid until the next call. After an error, the connection has to go.
  Result<const Frame*> advance(size_t count);

 private:
  FrameBuffer buffer_;
  size_t filled_ = 0;
  size_t wanted_ = kPrefixBytes;
  std::array<ChunkBlocks, kMaxExceptions> exceptions_;  // What a CleanRange points to.
  Frame frame_;
};

}  // namespace pageferry::wire

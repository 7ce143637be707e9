#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/limits.h"
#include "wire/frames.h"

namespace pageferry {

// An empty state has one part too, since the destination has to hear of it.
inline uint64_t state_parts(uint64_t bytes) {
  return std::max<uint64_t>(1, divide_up(bytes, kChunkBytes));
}

// The parts of a VM's state that the source has yet to put on a lane.
class UnsentState {
 public:
  struct Part {
    uint64_t offset;
  };

  // Makes all of it due, again if need be. It goes on from the part whose turn it was, or repeated
  // cuts would keep the last from going.
  void offer(uint64_t bytes) {
    bytes_ = bytes;
    uint64_t parts = state_parts(bytes);
    uint64_t first = due_.empty() ? 0 : due_.back() / kChunkBytes;
    due_.clear();
    for (uint64_t left = parts; left > 0; --left) {
      due_.push_back((first + left - 1) % parts * kChunkBytes);
    }
  }

  bool is_due() const { return !due_.empty(); }

  std::optional<Part> take() {
    if (due_.empty()) return {};
    Part part{due_.back()};
    due_.pop_back();
    return part;
  }

  // The part may not have arrived.
  void release(Part part) {
    if (std::ranges::count(due_, part.offset) == 0) due_.push_back(part.offset);
  }

  wire::Frame frame_of(Part part, Sequence sequence) const {
    return wire::StatePart{sequence, bytes_, part.offset};
  }

 private:
  uint64_t bytes_ = 0;
  std::vector<uint64_t> due_;  // Offsets. The last goes first.
};

// The parts of a VM's state that the destination has.
class ArrivingState {
 public:
  // False if the part is of a state of another size than those before it.
  bool admit(const wire::StatePart& part) {
    if (has_.empty()) {
      bytes_ = part.state_bytes;
      has_.resize(state_parts(bytes_));
    }
    return part.state_bytes == bytes_;
  }

  // The part was admitted. Returns true once all are there.
  bool add(const wire::StatePart& part) {
    has_[part.offset / kChunkBytes] = true;
    return std::ranges::count(has_, false) == 0;
  }

 private:
  uint64_t bytes_ = 0;
  std::vector<bool> has_;
};

}  // namespace pageferry

#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/limits.h"
#include "wire/frames.h"

namespace pageferry {

// The parts of a VM's state that the source has yet to put on a lane.
class UnsentState {
 public:
  struct Part {
    uint64_t offset;
  };

  // Makes all of it due, again if need be. Only a destination of version 1 takes a large one whole.
  // It goes on from the part whose turn it was, or repeated cuts would keep the last from going.
  void offer(uint64_t bytes, uint16_t peer_version) {
    bytes_ = bytes;
    whole_ = bytes <= kChunkBytes || peer_version < wire::kVersionOfStateParts;
    uint64_t parts = whole_ ? 1 : divide_up(bytes, kChunkBytes);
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
    uint64_t offset = whole_ ? 0 : part.offset;
    if (std::ranges::count(due_, offset) == 0) due_.push_back(offset);
  }

  wire::Frame frame_of(Part part, Sequence sequence) const {
    if (whole_) return wire::State{sequence, bytes_};
    return wire::StatePart{sequence, bytes_, part.offset};
  }

 private:
  uint64_t bytes_ = 0;
  bool whole_ = true;
  std::vector<uint64_t> due_;  // Offsets. The last goes first.
};

// The parts of a VM's state that the destination has.
class ArrivingState {
 public:
  // False if the part is of a state of another size than those before it.
  bool admit(const wire::StatePart& part) {
    if (bytes_ == 0) {
      bytes_ = part.state_bytes;
      has_.resize(divide_up(bytes_, kChunkBytes));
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

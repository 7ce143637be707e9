#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>

#include "base/mutex.h"
#include "pageferry/v1/recording.pb.h"
#include "wire/frames.h"

namespace pageferry {

// A peer's facts, cut down to what is safe to keep and to compute with. They may be empty.
v1::Facts parse_facts(const std::string& bytes);

// Carries each side's facts to the other, as the notes of a Status. Any thread may use it. Lanes
// only copy bytes, and leave the parsing to whoever wants them.
class Notes {
 public:
  // `stopped` says when this side stopped the VM, or kNever. A lane calls it, with no lock held.
  explicit Notes(std::function<Instant()> stopped = {}) : stopped_(std::move(stopped)) {
    heard_.reserve(kMaxNotesBytes);
  }

  void publish(const v1::Facts& facts);
  // The peer's latest, as parse_facts() leaves them.
  v1::Facts heard() const;
  // The latest that the source can have stopped the VM, or the destination resumed it, by this
  // host's clock. It goes by all notes that were the latest at some call.
  Instant peers_edge();
  // Of the protocol, as the peer's latest Status says. 0 until one has come.
  uint16_t peer_version() const { return peer_version_; }

  // If `frame` is a Status, adds notes that no lane has sent yet, and to an ending always the
  // latest. The frame refers to the result, which has to outlive it.
  //
  // A destination may complete between two of the observer's looks. So a Status that is the first
  // of its stage on its lane says when the VM stopped, if it has.
  [[nodiscard]] std::shared_ptr<const std::string> attach_to(wire::Frame& frame,
                                                             bool is_first_of_stage = false);
  void take_from(const wire::Frame& frame);

 private:
  const std::function<Instant()> stopped_;
  std::atomic<uint16_t> peer_version_ = 0;
  mutable CheckedMutex mutex_;
  std::shared_ptr<const std::string> own_ PF_GUARDED_BY(mutex_);
  bool unsent_ PF_GUARDED_BY(mutex_) = false;
  std::string heard_ PF_GUARDED_BY(mutex_);
  Instant heard_at_ PF_GUARDED_BY(mutex_);
  Instant peers_edge_ PF_GUARDED_BY(mutex_) = kNever;
  bool heard_pause_ PF_GUARDED_BY(mutex_) = false;
  bool heard_last_ PF_GUARDED_BY(mutex_) = false;
};

}  // namespace pageferry

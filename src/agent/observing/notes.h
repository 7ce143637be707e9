#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/mutex.h"
#include "core/migration/summary.h"
#include "pageferry/v1/recording.pb.h"
#include "wire/frames.h"

namespace pageferry {

// A peer's facts, cut down to what is safe to keep and to compute with. They may be empty.
v1::Facts parse_facts(const std::string& bytes);

// What one side knows of the blackout. The destination sees its end, and so has the figure for
// both.
struct Edges {
  static Edges of(const Summary& summary);
  void write_to(v1::Facts& notes, Instant now) const;

  Instant own = kNever;  // When the source stopped the VM, or the destination resumed it.
  Duration blackout{};   // At a destination that knows both.
};

// Carries each side's facts to the other, as the notes of a Status. Any thread may use it. Lanes
// only copy bytes, and leave the parsing to whoever wants them.
class Notes {
 public:
  // A lane that is about to tell of that stage calls it, with no lock held.
  using FindEdges = std::function<Edges(wire::Stage)>;

  explicit Notes(FindEdges find_edges = {}) : find_edges_(std::move(find_edges)) {
    latest_.notes.reserve(kMaxNotesBytes);
    at_handover_.notes.reserve(kMaxNotesBytes);
  }

  void publish(const v1::Facts& facts);
  // The peer's latest, as parse_facts() leaves them.
  v1::Facts heard() const;
  // The latest that the source can have stopped the VM, or the destination resumed it, by this
  // host's clock, if a source's notes take half a round trip. It goes by all notes that were the
  // latest at some call, and by the first of the handover.
  Instant peers_edge();
  // The destination's largest figure in those notes, or else 0.
  Duration peers_blackout() const;
  // Of the protocol, as the peer's latest Status says. 0 until one has come.
  uint16_t peer_version() const { return peer_version_; }

  // If `frame` is a Status, adds notes that no lane has sent yet, and to an ending always the
  // latest. The frame refers to the result, which has to outlive it.
  //
  // A destination may complete between two of the observer's looks. So from the pause on, an ending
  // and a Status that is the first of its stage on its lane have the edges as they are now.
  [[nodiscard]] std::shared_ptr<const std::string> attach_to(wire::Frame& frame,
                                                             bool is_first_of_stage = false);
  void take_from(const wire::Frame& frame);

 private:
  struct Heard {
    std::string notes;
    Instant at;
  };

  void read(Heard Notes::* which);

  const FindEdges find_edges_;
  std::atomic<uint16_t> peer_version_ = 0;
  mutable CheckedMutex mutex_;
  std::shared_ptr<const std::string> own_ PF_GUARDED_BY(mutex_);
  bool unsent_ PF_GUARDED_BY(mutex_) = false;
  Heard latest_ PF_GUARDED_BY(mutex_);
  // These come before the resume, so by them no blackout is shorter than its source has seen it.
  Heard at_handover_ PF_GUARDED_BY(mutex_);
  Instant peers_edge_ PF_GUARDED_BY(mutex_) = kNever;
  std::optional<Duration> round_trip_
      PF_GUARDED_BY(mutex_);  // The shortest that a source has told.
  Duration peers_blackout_ PF_GUARDED_BY(mutex_){};
  bool heard_pause_ PF_GUARDED_BY(mutex_) = false;
  bool heard_last_ PF_GUARDED_BY(mutex_) = false;
};

}  // namespace pageferry
